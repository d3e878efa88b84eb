# Rolling upgrades, and who ends the way back

## The problem

Every release up to 0.3.0 stopped all nodes, which held searches for 5.6 s at 3,000 records, and longer with more. The handshake already
compared ranges of versions, and the cluster's version was the least that its nodes had logged. A trial with a copy of 0.3.0 that
claimed one more version showed what that lacked:

- The last node's start raised the version, so the way back ended just when the new release first ran everywhere.
- `since` guarded commands, but an old node silently dropped a new field. Calls and files had no guard.
- A feature that had to wait gave 503, which clients retry for a minute.
- The only test ran one code under two numbers, and so saw none of this.

## How the version rises

The nodes of version 6 were a given. They take the least `Restarted.speaks` for the cluster's version, and drop unknown fields.

| Option | Verdict |
| --- | --- |
| New nodes log `speaks=6`, and each repeats its `Restarted` with 7 when told to finish. The trial did this. | It needs no new command, but the finish is then one entry for each node. If it stops half-way, the version rises by itself at some later start. |
| Keep in the state what each node can speak, and let `apply` judge a `SetVersion`. | An old node drops that field from its checkpoint, so after its upgrade its state would differ from the others'. And a `SetVersion` that `apply` ignored would still be an entry that old nodes cannot read. |
| **Ask the nodes, and let the appender check their starts against the end of the log.** | Chosen. The compare-and-swap makes the check exact, so a node that is put back either stops the finish or starts after it. `SetVersion` shares no entry, or a start in the same batch would escape the check. |

Asking has a second gain: a node that is down holds the finish up, even if it last ran the new release. Its operator may be putting it back.
Status asks in the same way, with half a second's patience, and only until the finish.

A new cluster must not need a finish, and nor must one from 0.3.0. My first idea was that a starting node decides this from its own state.
But a node with an empty disk has version 1 too, and would have finished an upgrade by joining. So the appender decides, at the end of the log.

A restore used to write its entries in the newest format. That would have ended the way back, in the very case where the new release is the suspect.
It now keeps the version. `SetVersion` is among the commands that no restore or fork takes back, since files in the new formats may exist by then.

## The check of schemas

A list of the stored types would go stale, and many are decoded through a variable. So the description takes every `Struct` of the node's packages
that can be decoded, every call that another node may make, and the binary layouts and tables. That is about 150 calls and 520 classes, and the check takes 5 s.
The price is a false alarm for a class that never leaves its process, which one line in `added.txt` answers. It compares encodings and not names,
so moving a class is free.

## The chart's job

| Option | Verdict |
| --- | --- |
| A Helm hook | Helm waits for it, five minutes by default, and a catch-up can take an hour. It would also hold up each addition of a node. |
| A command of `efface` | A rollback runs the earlier image, which may lack it. |
| **A plain Job for each revision, with its script in the chart** | Chosen. The next revision deletes it, which is what a rollback needs. |

It does not finish the upgrade. That would need an admin's token in the namespace, and would take the way back from the operator.

## The test with the real earlier commit

Three nodes are restarted ten times under the load of `efface chaos`, with two swapped disks and five snapshots. On four cores of a crowded machine it took 108 s,
and the checkers judged 100,622 replies. An ordinary client beside that load made 754 turns of a write and a read, a fifth of them with an erasure. None failed, and the slowest took 0.40 s.

Two faults of the *earlier* code had to be cured before it could be rolled from. Put back too late, its log process failed in a loop, and its restore ended in a traceback.
