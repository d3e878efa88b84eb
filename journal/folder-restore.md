# Old folders are input to a restore, and never run

## The problem

`efface node --trust-disk` started nodes on a backup of their data folders, and the running cluster then merged them. It
appeared in 26 bug entries, and eleven known issues were left after their fixes. Five of those lost acknowledged writes:

| What was left | Why |
| --- | --- |
| [A folder that came late, or a newer one](bugs/late_folders_lose_moved_ranges.md), lost the records of moved ranges | The hand-over had ended, or a remote record had replaced the only copy |
| [A long merge](bugs/slow_merge_loses_its_key.md) lost a late folder's writes | The cluster destroyed that node's key meanwhile |
| [A half-filled replica](bugs/trusted_half_filled_replica.md) passed for whole | Today's log was asked about yesterday's files |
| The writes that only newer folders had were lost | Nothing could read a folder that was not started |

The cause was the same each time. The cluster that merged the folders also moved ranges, destroyed keys and served, so each
order of arrival was a new case.

## The options

| Option | Verdict |
| --- | --- |
| Go on patching | One attempt at the first row brought two new bugs, and was undone |
| Hold the cluster still until every folder has come | It needs a new state in every role, and still starts old etcd members and old key shares |
| **Read the folders while nothing runs, and write a snapshot** | Chosen. The rest is the ordinary restore, which already knew how to load through the door |

A trial of 160 lines held every item in memory and passed 60 random histories. Leaving out the rule for uncommitted items, or
merging shards by seqno, was caught by its tests.

## How it merges

Within a shard the highest seqno wins, as between replicas. Between shards the highest version wins, and the record goes to
today's owner under a new number. The first shard keeps a remote record under the old one.

An item is dropped as never committed if the newest whole copies are of a later term and all lack it. That rule is the one way in
which the merge could lose an acknowledged write, so a copy may testify only if it is whole by its own log, holds something of
the tenant, has not forked from the bundle's log, and was not doubted at its node's last start. The trial asked less, and reading
it against the code showed three ways to lose data:

- A power cut can take the end of a node's log after the node has deleted a replica. The empty folder then passed for whole.
- A node that starts on an old disk fetches the log before it has caught up. Its old files then passed for today's.
- One whole copy that lacked an item outvoted another of the same term that had it.

A copy also testifies only against folders from the same side of the last loss, since a shard that was given up
[lacks writes that were acknowledged](bugs/later_folders_hide_given_up_writes.md).

The trial also let a write that failed on a range's former owner beat the new owner's record, since its version was higher.

## What else was decided

- **The snapshot is committed by one write of the head,** and counts only with the restore's entry. So the command can be repeated.
- **Its files are always sealed,** also with `encrypt=false`. What a crash leaves of them opens with no key.
- **A head that had gone back stays behind.** Writing a new one would have hidden that from the new cluster, which must then give up the old snapshots.
- **With no bundle, the restore also reads etcd's write-ahead log.** A node syncs its own log only every 10 to 120 s. The old option
  ran etcd and so had the rest; the first version of this lost a complete erasure's last entries in the simulation after a power cut.
  Running etcd on a copy was not tried: `--force-new-cluster` drops what the member had not yet seen committed.
- **A node that `cluster recover` needs** starts its other processes once the bundle shows nothing against its disk, and holds back
  its etcd, its stamp and its boot. Starting it as unvouched at once was the plan. But one node is often up before the others after a
  power cut, and each such start would have counted as a possible loss. It becomes unvouched only if a recovery takes it along.

## Wrong guesses

- That a restored cluster's first entry is in the bundle by the time it serves. It may not be, and its folders were refused as strangers'. The
  claim's origin and generation now decide.
- That new nodes would load from places which no cluster had used. They took them for empty mount points, so the restore leaves a marker.
- That a merge which a folder's log still lists is still owed. Two of 32 schedules were refused for a node that had been revoked, or had nothing.

Six flaws were planted in the merge, and two survived the tests. One test's failing updates had never reached the primary's disk, since
the fence had refused them, and no test had an artifact whose record was lost. Both are caught now.

## What it costs

With 100,000 records of 2 KB in one tenant, three folders of 217 MB and a snapshot, the command took 33 s, of which 18 are its fixed
waits, and 15 s of CPU. Its peak memory was 275 MB, and 195 MB with `--check`, against 124 MB for `--check` with no folders.
That was one run on a busy machine.

One machine mounts all folders, reads each twice, and copies all data through the snapshots' place. The nodes get new names, and
certificates list the old ones as `abandoned`. A subject that an earlier release logged for a write that then failed binds the
record, as in any restore; the old option spared it in one narrow case.

The rules that replay a trusted start stay, and so do the hand-over and the regaining of subjects that such a start began.
The code that let a node take the bundle's log, replace an entry in etcd, and open keys from replaced shares is gone.

## Tests

`tests/simulation/restores/test_folder_merges.py` (with seeded random histories), `test_folder_erasures.py` and `test_folder_inputs.py`;
`tests/snapshots/test_folders.py` and `tests/upgrade/test_folders.py` on real nodes; `loss_but_for_folders` in the random
schedules, and `restore_folders` in `efface chaos`, both of which may lose no acknowledged write.

## Records that were deleted, and shards of different ages

Three wrong answers were left. `tests/simulation/restores/test_folders_of_two_ages.py` has each of them.

| What happened | Cause | Cure |
| --- | --- | --- |
| An old folder brought back a deleted record | Its marker had been forgotten, so nothing outranked it | A whole copy or snapshot that owns the key, lacks it, and has forgotten a marker of at least that version shows that it was deleted |
| The erasure of an id's former person took the summaries of its new one | The merge united the subjects of the record and of the remote record, which were of two lives | Subjects only grow within a life, so the older of the two is left out if it has a subject that the newer lacks |
| A summary told of an edit that the restored record did not have | After a reload, only records whose own history shows an edit were followed | The first shard queues a record's descendants before it lets its remote record go back to a lower version |

The first cure rested on a wrong belief: that every record which is written after a marker was forgotten gets a higher version.
The test for the opposite case lost three of eight records. A shard's note of the highest forgotten version did not move with a
range, so after a spread an id could even get a version that it had had. The note now goes to the target before the range is frozen.

Keeping markers for ever would have needed no rule, but a marker holds an id and its people. Logging each forgotten key would
have worked across losses too, at 16 bytes on every node for each deletion, for ever.

## Deletions and losses

Those rules did not reach across a loss, such as a `give-up`, because a record that is absent afterwards may have been lost and must
then come back. So a folder from before a `give-up` brought back deleted records. And a cluster that had ever had a loss or a restore kept an old
folder's remote record, so that the erasure of a reused id's former person took the new person's summaries.

A record that only a folder from before the loss has can have had four fates. It was forgotten before the loss, or after it, or it was lost, or it was
lost, sent again by its client, deleted and forgotten. Only the third must come back.

| Option | Verdict |
| --- | --- |
| Note the highest record number of each term that survived the loss | Not built. A snapshot is not one instant, and a move or a rewrite renumbers a record, so it could drop acknowledged writes |
| Keep a blank marker for ever for each record that is older than the last loss | Not built. It is bounded, but misses the fourth fate, which is the usual one once clients have sent their writes again |
| Log every forgotten key in every cluster | Exact and the least code, but no cluster's disks would ever level off |
| **Log forgotten keys only once the cluster has had a loss, and keep a watermark for the time before** | Chosen |

The watermark is only written while nothing has been lost. A whole copy that has it therefore descends from a state which had every older record.
Its key names the tenant's ranges at that time, since a record can arrive from another shard with a low version. Folders from before a restore are
refused, so a restore ends the logging, except for the remote records that it loaded: those may stand for records that the snapshot lacked.

The wrong guess was that a restore is one loss. Each shard then logs a `Salvage` as it merges its loaded replicas, and the first version took those for
later losses, and would have logged for ever after any restore.

The cost is about 25 bytes of log on every node for each record that is forgotten after a loss, and twice that if it had a remote record. The restore replays the log once more.
One case cannot be decided: a record that was forgotten before a loss which left no whole copy or snapshot of its shard. Nothing then tells it
from a lost record, so it comes back. `tests/simulation/restores/test_folders_after_losses.py` has the four fates.
