# One pass at the upgrade

## The problem

Fixes for new data had left seven gaps in what earlier releases had already stored. Each had a test that was expected to fail, or a
note in the journal, and some could be closed only by steps in the changelog that an operator may skip.

| What was left | Under which release | Effect |
| --- | --- | --- |
| Subjects that a record gained were in no log | Before 1d888f0 | A restore, a `give-up` or old folders parted the record from that person, and her erasure missed it |
| For the same reason, the log could not answer for a lost shard | Before 1d888f0 | Other tenants' erasures waited for that shard |
| A rebuild after a `give-up` put moved records back | Up to 1d888f0 | Erasures missed them |
| A start on the operator's word was not logged as one | 1d888f0 | Its records never regained their logged subjects |
| A node kept its key when its disk was swapped | b758bfc | Erasures completed before the key was rotated |
| The log did not say whether a restored cluster had encrypted | Up to 1d888f0 | Sealed snapshots counted as plain, so versioning stopped all erasures |

Earlier repairs ran at a restore, when the evidence was gone, or went by the shard map alone. The pass runs while the cluster lives.

## The design

A node whose log begins with an entry of an earlier version reads the old entries, and appends what it found as `Upgraded`
(`upgrade/survey.py`). Only the first such command counts, and no node signs a receipt before it. The state then says what is owed, each
step logs its end, and `UpgradeEnded` closes the pass. After a crash each step simply runs again.

- **Subjects.** Each primary logs all subjects of its records that have several, and the records that an open erasure has reached.
- **Moved records.** The tenant's shards hand over what they hold of each other's ranges, as they did after a trusted start. The owner
  confirms each record before the copy is dropped.
- **Starts on the operator's word.** Each start of 1d888f0 that no peer vouched for counts as one, so the replicas regain their logged
  subjects. The ledger's times say which erasures were complete by then, and those take nothing more. The subjects that
  [a forked log got just after the start](bugs/pass_misses_rescued_subjects.md) count as logged before it.
- **Swapped disks.** No erasure completes until the key is destroyed. After `evict_after_s`, or below three nodes, erasures go on and
  list the disk as `abandoned` for as long as the key lives.
- **Snapshots.** The steps above can find a record of a person whose erasure was complete already, and snapshots that were taken in between
  kept its text. So once the pass has ended, each shard's snapshots are purged of every erasure again, as they are after an old head has come back.
- **Plain files.** Only a cluster that encrypts deals keys, so the log shows whether every restored cluster did.

## What was tried for the subjects

| Option | Result |
| --- | --- |
| Take a snapshot, and compare the rows of all snapshots | A trial patch passed the tests of a restore and a `give-up`. It misses a record whose only older copy is in a backed-up folder. It also needs the snapshots' place, one more snapshot, and every key of a tenant in one process's memory. |
| Log every record that has several subjects | Taken. No release ever took a subject from a record, so these are the only ones that can have gained any. |

The wrong guess was that the pass has to find out which subjects were gained. Logging too many does no harm, since each is a true
subject of its record.

A record could have slipped through by moving from a shard that the pass had yet to read to one that it had read. So no range leaves a
shard until that shard is done, and a shard is read only after its tenants' hand-over.

Reading the key files, as a restore does, was the plan for plain files. It cannot see a plain file that was deleted and has left a
version in the bucket. The log can.

## What it costs

- A cluster from before 1d888f0 logs about 20 bytes for each record with several subjects, and 16 for each of those subjects. Every node keeps
  them for good. A cluster that e656f5a founded logs two commands, and reads no data.
- Each node replays the entries of releases before e656f5a once, and signs no receipt meanwhile.
- A spread tenant that had a `give-up`, a restore or an unvouched start under those releases is not served during its hand-over. If one
  of its shards is lost, that lasts until the shard is back or given up.
- 1d888f0 logged a start with a bare majority just like one on the operator's word, so a change of subjects that failed before
  such a start counted as made. We thought that no evidence was left, but [the disks' stamps tell most of them apart](bugs/pass_counts_failed_subjects.md).

## What is left

- A cluster that is lost before its pass has ended still relies on the restore's comparison of snapshots (`snapshots/restore/unlogged.py`).

The tests are `tests/simulation/upgrades/test_upgrade_pass.py`, and `tests/upgrade` on what each of the four releases stored.
