# A write that adds a person is made whole or not at all

## The problem

A write that gives a stored record a new subject has to change three things: the replicas' list of subjects, the control
log (so that a restore keeps the subject), and the content. The earlier order was log, subjects, content. Three known bugs
came from it, each with a test that failed.

- A write that was cut after the second step left the subject without the content. A get did not list the person, and her
  erasure took the record.
- A write that was cut after the first step had no effect, until a restore gave the record to the person whom it had named.
- A refused write had to retract what it had logged. Retraction needed four pieces of state and had gaps of its own.

## What was tried before

| Idea | Result |
| --- | --- |
| The first step also lists the new person | One version then had two lists of subjects. It was taken out. |
| A write that the bundle does not take in time retracts its subjects | Each retry had to log them anew. With a bundle that took 7 s, no such write was stored in 120 s. It was taken out. |
| Every logged subject binds, whatever became of the write | Not built: a refused write would cost a bystander her record. |

All of them kept intentions in the log. That was the wrong guess.

## The design

The log now holds only facts. The first half of a write commits the new subjects together with the old content and the
draft, which no reader sees. From then on nothing can refuse the write, and any primary can finish it: it logs the subjects
and stores the draft. Only the reply waits for the bundle. `models/whole_writes.py` searches all 1,772 states, and catches six planted flaws.

- **The draft is stored, and not the finished record.** A job may embed the old text between the halves, and `reembed` may mark
  its vectors as outdated. Applying the draft to the record as it is then keeps both. Several drafts of one record are
  folded into one, so the item is at most twice as large as a record.
- **The second half runs outside the slice's lock.** Inside it, an outage of etcd would stop all of the tenant's writes. A
  write of the same record finishes the earlier one first.
- **A new primary finishes what it finds before it is writable.** The target of a move and the settling of a link do so too. A duty finishes
  what a failed call or a late merge has left.
- **An erasure between the halves** comes before the subject in the log, so that subject would bind nothing after a restore. The
  write then logs the record as reached before it answers.

The phases have names in `shard/writes/records.py`, and one function chooses the next. The plan was made in four places
within two loops; it is now made in one.

## Snapshots are purged by the log

Alone, this change leaks. After an erasure between the halves, the log has no binding pair, and the stub forgets the person
in the purge that its node signs for. Nothing then led the snapshots to the record's saved row: 4 of the first 30 random
schedules failed so. The primary already logged the ids that an erasure reached, before any replica purges. The snapshots now
lose every row with such a key. That also let the stubs forget at once in every cluster, where some had named the person
until 90 s after `complete`.

Remote records are logged apart from records. One may stand for a record that a restore has lost, and whose id is free.
Each entry says which erasures it follows, so that the purge for an earlier erasure does not take a later one's rows and spoil its count.

## Costs

- While the bundle is away, such a write takes effect and gets `unavailable`, as an erasure does. A retry is judged as after
  a lost reply, so one with `if_version` gets `conflict`.
- Each call that updates a record with several subjects makes one query of `log.db`.
- A certificate's `snapshot_items`, which is a lower bound, leaves out rows that only the log's list finds.
- The log grows by 16 bytes for each remote record that an erasure reaches.
- If a remote record is erased, its lost record is written anew about other people, and a snapshot is taken before the
  archive's purge, then that snapshot loses the new row too, and the artifacts made from it.
