# Artifacts that name their subjects

## The problem

In a trial with real support messages, each answer was posted with its sources, as the guide said. One repeated the
asker's name and card number, and outlived her certificate, since her question was no record. A parent record with no
chunks cured that, but it showed in scans, counts and nightly summaries, and was never removed.

## Options

These were weighed against the code. Only the last was built.

| Option | Why not |
| --- | --- |
| Subjects on the artifact's head, covered by tombstones as a record's are | Descendants die through lineage, which lists record numbers. An artifact has none, so the graph, both verifiers and the snapshots' purge would each need a second rule. |
| Only a namesake, as for `profile/ada` | It takes the artifact at once and for good, but leaves its children, which quote it. |
| A living record with a flag | Every scan, count, job and nightly summary would have to test the flag, and it would need its own way to be forgotten. |
| A declared parent | Builds would read it, and it would count as a parent that is left, or as one that is deleted. |
| **A marker in the lineage, and a namesake** | |

A marker is already alive to lineage and absent to every read, moves with its range, and is forgotten once nothing
descends from it. Lineage could already list records that are no parents, for the sake of `meta`. So the door, the gate,
the purge and the verifiers are unchanged.

## What it took besides

- **The key is the complement of her digest.** It needs no name and no look-up, and a head shows that it is hidden. A key
  that shared the digest's first eight bytes would pass for a redacted version of it when erasures are counted.
- **A marker could not be cited anew before.** Forgetting asks whether it is used, and stamps it some steps later. A post
  in between would have left an artifact under a marker that snapshots save blank. So the step that stamps or drops a hidden
  record looks at the lineage again, and a post rewrites one that is stamped.
- **No link and no description.** Its subject never changes, so the first shard makes its own remote record, and asks the
  owner only if it has none. On one shard, the marker and the artifact share a commit, and a refused post stores neither.
- **Gained subjects are facts, and not entries of the log.** The log's pairs last for ever, so after a restore they would
  give her an artifact that had been deleted and posted anew for somebody else. Facts are ordered with deletions, and
  lose their subjects to her erasure, which tells a replay to take the older version.
- **A repeat notes that fact again.** The first try's primary may have committed the post and ended before it saved it.

## A subject that is gained later

A child cites the lineage that its parent had when it was read. So at first a subject that the parent gained later did not
reach it, though a record's does, and its copy of her words outlived her certificate. A snapshot's row of the earlier
version went only if the id was still a stub when the snapshots were purged.

| Option | Why not |
| --- | --- |
| At her erasure, the artifact gives up all its lineages | A post with the same parents has the same ref, and would revive the children. Previews and counts would need the rule too. |
| Log each descendant's key for the snapshots | It misses one that has since been posted with other parents, and the entry grows with the descendants. |
| Log the gain after the post | A repeat cannot tell that the first try gained anybody. |
| **Log the gain with a seqno, put her hidden record into each descendant's lineage, and then store the post** | |

Everything from that seqno on lists her, so only older rows need a rule of their own: in the snapshots' purge and verifier,
and in a shard that goes back. The seqno spares what is posted under the id after her erasure. The descendants are changed
in steps, and a post that fails half-way leaves some of them hers, which errs on the side of erasing. A post anew after a
deletion gains nobody. A later gain does reach the children from before that deletion, as a revived record's does.

## Costs

`python benchmarks/answers.py`, with three nodes and the client on four cores of a crowded machine, and vectors of 16
dimensions. The calls take turns, one at a time, and each post has four parents. These are the medians of three rounds of 100, in ms.

| Call | A million records on four shards | 50,000 tenants of one shard |
| --- | --- | --- |
| A post with no subject | 11.1, 11.9, 10.5 | 9.0, 8.9, 5.7 |
| With an asker who is new | 17.0, 18.7, 15.0 | 10.1, 9.9, 6.3 |
| The same by `post_answer` | 17.0, 18.1, 16.2 | 10.2, 10.7, 6.8 |
| With one who has asked before | 10.7, 11.8, 10.1 | |
| A personal record | 9.3, 10.2, 8.7 | 9.7, 9.9, 6.4 |
| An impersonal one | 9.3, 10.2, 8.7 | 9.9, 10.0, 6.4 |

The worst p99 of a post with a subject was 82 ms and 113 ms, against 35 and 66 with none. In the spread tenant, three new
askers in four cost a commit on their own shard first. An import of 10,000 rows took 2.1 to 2.3 s with `--impersonal`, and 2.3 to 2.6 s without.

## Checks

A third of the random schedules post answers under faults and through restores (`tests/simulation/answers.py`). One guess
was wrong, and a scripted test showed it: the replay took only an artifact's last fact of subjects. But a post after her
erasure no longer lists her, so the version from before she was named came back. The replay now unites all of them.
