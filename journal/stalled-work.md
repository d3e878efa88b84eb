# Tasks that end, and work that stalls

Twice, owed work stopped for good while the cluster said that it was healthy: [a wide redaction](bugs/wide_redaction_stops_shard.md)
and [a hidden cancellation](bugs/leader_hides_cancellation.md). Three more stalls were seen once and left no trace. Tasks were watched
for exceptions, and not for progress.

| Gap | Now |
| --- | --- |
| A group hid a cancellation behind a failure. | `base/tasks.py` has the only group, and a test forbids others. Only a fatal error wins over a cancellation. |
| A step hid one, and `every`, `insist` or a duty went on. | Each compares `cancelling()` with its value at the start. A plain test for zero would stop the steps that run during a clean stop. |
| Those loops swallowed `Internal` like any 503. | They still go on, since the bug may be a peer's, but their duty gets a warning. |
| A duty that returned ended unseen. | That is a failure, unless it was begun with `see_through`. |
| Nobody awaited the TLS greeter, the connections' watcher or the load's reporter. | They are `lasting`, and their end ends the process, which is started again. |
| A cancellation inside one long search stopped all later ones. | It ends only that search. |
| Nothing looked at owed work. | `base/stalls.py` watches unopened shards, uncommitted and half-made writes and owed receipts, posts a problem, and logs every task's stack. |

The watch reads the owed work from the state, not from the task that should do it, so it also sees a task that is gone.
It does not restart anything. A stall cannot be told from a long merge or purge, which a restart would begin again for ever,
and the wide redaction came back with each restart. A node that never signs is revoked after `evict_after_s`, as before.

Typing duties as `NoReturn` was tried first. It needed twelve signatures changed and could not express `together`, so the check
is made at run time.
