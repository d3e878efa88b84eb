# The simulation

**Problem.** The promises fail in rare orders of events. Real processes meet few of them, and a failure there cannot be
run again. `tests/simulation` runs the real `node/roles.py`, with the real shelf, index and SQLite, on a
virtual clock. `python -m tests.simulation SEED` tells the story of one schedule, and `SEED COUNT` runs many.

## Decisions

- **An event loop of our own, about 150 lines.** Cancelling a task is not a kill: its `finally` blocks run and may write.
  Each callback belongs to a process through a context variable, so a dead process simply never runs again and a paused
  one waits. asyncio keeps tasks in sets, so tasks hash by a serial number. With that, a seed gives the same story under
  any `PYTHONHASHSEED`, which a test checks.
- **A forked process for each schedule.** Killed tasks must not unwind when the garbage is collected, and randomness and
  planted bugs are patched in.
- **Every id and text is a canary word** that knows the records and subjects that it derives from. One scan then judges
  any reply, file, database or arena. To look inside the encryption, the cipher notes how each word looks once sealed,
  and the disks are searched for those bytes, so an orphaned frame that no reader would open still counts.
- **Disks are checked at the moment that a client first sees `complete`,** and at each acknowledged write, against what
  the worst power loss would leave. A check only at the end would miss a replica that signs too early, since a later
  sweep cleans up after it.
- **A verification that finds something on a sound disk fails the schedule.** Its repair would hide a purge that misses.
- **Each schedule draws a few kinds of fault, not all,** and half of the batch and page sizes shrink in two schedules of
  three. Some faults wait for their moment: a step of an erasure or a dealing, or a shard with two whole replicas left.
  That last one lost an acknowledged write within 400 schedules, after some 3,000 without it had lost no record.

## Measured

On a shared 32-core machine:

| | |
| --- | --- |
| one schedule | about 56 simulated seconds, 16 faults, 110 acknowledged writes and 20 erasures |
| speed | 1.8 CPU-seconds a schedule: 1,500 in 403 s on 10 processes, at a load average of about 60 |
| failures | 14 in the first 1,400 schedules; 4 in a later 4,000, of which three were bugs and one a gap in the harness |
| the test suite | 64 schedules a core from 32 cores up, and 32 in all on two; `EFFACE_SCHEDULES` overrides |

How many of the first 20 schedules catch each planted bug:

| Bug | Caught in |
| --- | --- |
| an acknowledgement before fsync | 20 |
| a skipped door | 17 |
| an ungated cache | 14 |
| a stale gate | 13 |
| frames that are not shredded | 12 |
| a missed nested summary | 6 |
| shares that are not destroyed | 5 |
| a status that goes back | 2 |

[bugs.md](bugs.md) lists what it found.

## Where the harness, not the product, was changed

- **Three disks at the acknowledgement.** A replica may be emptied on purpose between the commit and the reply.
  Such a disk is excused, but never below two.
- **What counts as a lost disk.** The first budget allowed two of five whatever else went on. A revoked node that has not
  been dealt its shares again uses one up, as did a replica that a rebuild emptied, until rebuilds stopped that. A node leaves for good only when
  no other has lost data: with one replica lagging, the shard otherwise waits for the one that will never return. That
  costs time and no data, but it needs an operator.
- **Patience after the faults is 400 s,** since replicas that are level are compared again only every 300 s. Health and erasures get 120 s.
- **A disk that has ever had a bit flipped is not called sound,** since the audit may reach that bit much later.
- **An I/O error may end a process,** which the supervisor starts again. Any other exception fails the schedule.

## Wrong guesses

- A planted bug went uncaught once because the function that it replaced had been renamed. Planting now fails on a
  missing name.
- Several scenarios first passed without their fix, and were sharpened until they failed on the code before it.

## Not simulated

etcd's own membership and the judgement of old disks (a stand-in knows the truth; `tests/etcd` has the real ones), SQLite
on a full disk, the HTTP layer, threads that really run side by side, and `efface restore`.
