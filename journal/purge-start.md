# Why searches stalled as a purge began

## The problem

In every run of the help-desk workload, the second after the last erasure had a search p99 of 100 to 150 ms, against 24 to 28 in the others.
That made one run in three invalid. Half of the cores were idle, and the reference workload at 64 dimensions showed nothing like it.

Each primary begins a purge by logging the records that the erasures have reached, in one `LogReached` for each tenant. The help desk's erasures are spread thinly, so
that is about 4,600 commands within a second. They change nothing in the cluster state, and wake nobody. But the next question after a status announces the
log's end, and then no serving process on any node may answer until it has passed them all. Each command fell through about sixty
cases of `ClusterState.apply`, which took 15 µs, and then through every listener. The log process, for which the others wait, also ran two SQL statements for each.

It was found by logging every step of a loop that took long, with its thread's CPU time, its stack and the kinds of commands that it applied.

## What was built

`commands.is_applied` says that the state has no use for such a command. Followers, the log process and its feed pass over it, and only the ledger
is still told. The local log stores those of one entry together. Nothing is put off, and the log's bytes are the same.

These are milliseconds of a loop's CPU for the entries with these commands: 8,000 erasures among 5,000 tenants, with 270,000 short chunks. There was one run each, side by side on a
crowded machine. So that its pauses would not start the purge early, the purge waited for 4 s of quiet in both. Steps under 2 ms were not logged, which leaves out a sixth of the commands from the log process's later figure.

| Process | Before: in all | Longest step | After: in all | Longest step |
| --- | --- | --- | --- | --- |
| serve | 86 and 89 | 15 | No step was logged | Under 2 |
| store | 134 | 20 | No step was logged | Under 2 |
| log | 137 | 22 | 24 | 5 |
| coordinator, for which no search waits | 124 | 20 | 46 | 23 |

By themselves, the shared statements took the storing of 3,600 commands in memory from 21 to 10 ms.

At full size on an idle machine, that second then had a p99 of 49, 34 and at most 48 ms ([three runs](timing-040.md#both-workloads-after-the-two-fixes-cc8ba54f)).

## What was not built, and wrong guesses

| Option | Why not |
| --- | --- |
| One command for many tenants | It needs a new version of the log, and restores, rescues and the snapshots' purge would have to read both forms. |
| Smaller entries, or a yield between commands | A search waits for all of them, however short the steps are. |
| A table in place of the cases of `apply` | It would leave the listeners and the SQL. It is still the way to make other commands cheaper. |

We first suspected the wiping of caches and buffers, and garbage collection. No long step of a serving process was in the former. Collections take up to 31 ms, but
in one process at a time, and not at the purge's start. Whether the bad windows of the reference workload, which has a fifth of the tenants, share this cause is not known.
