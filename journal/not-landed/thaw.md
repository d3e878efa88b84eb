# Service after a stall

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [thaw.md](../thaw.md) or rewrote there.

That was later confirmed. A TLS dial that nobody answers costs such a caller 1.1 to 1.5 ms on uvloop, so 1,200 a second need more than its one
core, whatever the nodes do. Two cures were tried, on a crowded host, and it recovered with neither: the caller skipping calls that were already
overdue, and the nodes rationing handshakes to 33 a second while clients abandon them. `AsyncClient`, at the same rate and deadline, failed no search
after the thaw.

The rationing does help a caller that can afford its dials, though not their handshakes too. So a node that finds 64 connections piled up, the oldest
given up, now starts slowly for 2 s. Seconds until normal for the plain pool with a deadline of 1 s, at a load average of 35 to 115:

| Calls a second | Without the slow start | With it |
| --- | --- | --- |
| 500 | 1, never, never | 1 |
| 650 | 2 | 1 |
| 800 | never, never | 1, 1 |
| 1,200 | never, never | never, never |
| 2,000, with a deadline of 5 s | 4 | 5 |
