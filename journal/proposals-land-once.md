# A proposal lands in the control log once

**The problem.** A proposal could be at two nodes at once: its proposer forwards it to the hub, gives up after 0.4 s, and
appends it itself. The hub appended its copy however late. A node also appended its own batch again when etcd's reply was
lost and the watch had brought the entry meanwhile. Commands were meant to be harmless to repeat, and several were not.

| Option | Why not, or why |
| --- | --- |
| A guard in each command | Some 70 commands, and each new one can forget it. Old entries would need the old rule. |
| Drop repeats when an entry is applied | The ledger, the audit trail, the tombstone table and a restore all read commands from entries, so each would need the filter. |
| Never forward operators' commands | Leaves the nodes' own commands, and the lost reply. |
| Void a copy once another node has appended | Racing nodes would void each other, and a copy that the network holds still lands. |
| **Name the proposals in the entry, and check before appending** | Exact, since the appender has the log up to the tip and its compare-and-swap fails on any other tip. Nothing that reads the log changes. |

Ids alone let a copy land after its proposer had given up, and so after the retry's refusal. So a proposal also has a
deadline, checked in the step that takes the tip. Wall clocks are no part of any safety argument, so the deadline is
translated to the hub's monotonic clock from the reading in its last answer to `CanAppend`, which errs on the early side.

What remains: a call that ends in 503 may have taken effect, but never after an entry that was appended past its deadline.

**Cost.** Nine bytes a proposal in the log, one more encoding of each forwarded proposal, and one round trip before a
node's first proposal.
