# When the disks of a write are old, empty or down

Three gaps were known, none with a test. Each reproduced in the simulation, and reading the rules for their causes found two more.

| What happened | Known before |
| --- | --- |
| A primary started on a disk too young for its stamp to show, and no other disk of its last write was up and current. It served a record that had gained an erased subject. So did a regrouping on such a spare, and a first shard served a summary of such a record. | The first case |
| A wanted replica joined with no spare, took a write, and was dropped. Two such old disks were not compared with it, and the write was lost for good. | By reading |
| Two whole replicas lost their folders after their spare had been revoked. The shard came back from the third without the last writes. | Yes |
| The same two lost their folders after the *third* had been revoked. The shard came back from its unfilled successor, **with none of its older records**. | No |
| A regrouping could go on without the writes of a spare that lost its folder. We found this by reading, and never saw it happen. | No |

## A record that lacks a logged subject

[No node can tell](bugs/bare_majority_with_old_disk.md) that such a disk lacks an ordinary write. But a write that adds a subject
is in the control log before it is acknowledged, and is logged only once every trusted replica has committed it. A record keeps its
subjects, and the marker of a record with logged subjects is never forgotten. So a living record that lacks one proves that its disk is old.

| Option | Verdict |
| --- | --- |
| Never answer alone | Tried earlier. It stops a shard whose last replica has merely restarted. |
| Give the record its logged subjects, as after a restore | Not built. It ends the leak, but the shard would go on answering from a disk that is known to be old. And a mistake in the rule would erase a bystander's record, where this one would only cause a wait. |
| Log each such write's seqno, and compare the slice's last | Not built. That number falls when items are dropped, and says nothing of another shard's remote records. |
| Check at the load, before the comparison with peers | Not built. A primary whose spare has the write would stop, though a merge makes it whole. |
| **The primary looks up its keys in the log, after it has merged its peers** | Chosen. If a subject is missing, it logs those disks as old, and the rules for noticed old disks take over. |

No replica that has loaded files answers before its primary says so, and so the one check covers the backups. It leaves out what was
logged before version 4, since one release logged the subjects of failed writes, and what was logged before the shard last went back.

**Cost.** Only a primary that has just loaded its files, or has merged untrusted replicas, checks. A node that restarts beside running
peers does not. A cluster in which no record has ever changed its subjects skips the check. Its look-ups took 0.2 s of CPU for a million
keys with 100 of them logged, and 2.8 s with 200,000 logged (one run each, in memory).

**What is left** has the proof that is linked above: a write that changed no record's subjects is missing until one of its disks returns.

## The sets of writers

The first set stands for the time when three replicas were trusted, and the comparison after a start skips it. A later set with the same
three nodes was taken for a repeat of it. They are now kept apart. A shard that became short by a suspicion or a revocation has no sets, and
there every holder is compared that is not known to have lost anything.

## Counting lost disks

A shard went on if fewer than three of its holders had lost something. A revoked node is no holder any more, so it was not counted.
We first meant to let the sets alone decide. But a node is struck from them for good when it starts on a wrong disk, so a shard
would stay lost after the right disk was put back. The count therefore stays, and is void for a shard that has been short ever since a
revocation, and during a regrouping. A lost shard can now also be regrouped when a node returns that has the missing writes.

**Cost.** The log does not know whether a revoked spare ever took a write. If none did, the shard is still shown as lost, and an
operator must give it up, which keeps all that the holders have.

**Tests.** `tests/simulation/replication/test_last_copies.py`.
