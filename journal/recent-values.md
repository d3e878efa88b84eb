# The look for a restore's claim leaves the usual search's path

## The problem

A machine whose clocks stood still cannot tell that its lease has ended, so since [that bug](bugs/clocks_stood_still.md)
each request waited for a read of the bundle's tail by the log process. That cost the log process 0.9 ms a batch, which
was one to two cores of three nodes, and behind a slow bucket put the p99 of searches at 185 ms. The read got only
250 ms, so it gave way just when it was needed: a machine that has thawed must connect again.

## Options

| Option | Why not |
| --- | --- |
| One look for each connection | A caller's kept connection outlives the freeze. |
| Look beside the request, and do not wait | The first answers after a thaw are wrong. |
| Let a look of the last 100 ms count | The node measures those 100 ms by the clock that stood still. |
| **A peek, for a folder on the machine's own disk** | Taken. The page cache has the tail, and its first bytes hold a salt, so it is decoded only when it has changed. A network mount may hang, so it cannot be peeked at. |
| **The caller's clock, for any other place** | Taken, as `Efface-Recent`. |

The node has no clock that it can trust, but its caller has. A random value that is at most 60 s old, and that the node
saw before a look that found no claim, shows that any claim is under 60 s old. The new cluster then still waits for the
lease to end. No two clocks are compared, so skew does not matter.

## What the model added

`models/leases.py` passes the rule in 4,468 states, and catches seven planted mistakes and the one known limit. The rule as first argued,
"a look found no claim, and the lease is long", is not enough:

- The new cluster does not always wait. If the old one ran on its own host and no lock is held there, it acknowledges at once.
  So a look clears a value only while the node holds a whole lease, and with it the lock.
- The length that counts is the one that the bundle has, not the node's setting.
- A value's 60 s begin when it is made, not when it stops being the next one. So a client makes one every 30 s, and sends two.

## Choices in the building

- The shared table holds only values that are cleared, as one 63-bit keyed digest in one cell. A value with the time of its
  first sighting would need two cells, and so a lock. Values that wait are kept by the process that saw them.
- The log process looks every two seconds anyway, and that look clears waiting values. So a steady client causes no read at all.
- The second try begins after 1 s without ending the first. A dead kept connection says nothing, and a bucket that is only slow
  should not lose the second that it has had.
- Routes that show no tenant's data, and the node's own probes, used to wait for a look whose result they ignored. They no longer do.

## Measured

Three nodes with two serving processes each, 40,000 chunks of 384 dimensions, 3,000 searches a second. One cluster had its bundle in MinIO,
behind `experiments/benchmarks/late_relay.py` at 15 ms, and the other in a folder. `experiments/benchmarks/search_path.py` drove both at
once, on four cores of a crowded machine, which is why both tails are long. Every run:

| | Bucket: p50; p99, ms | Folder: p50; p99, ms |
| --- | --- | --- |
| Plain HTTP with the header | 8.0; 22.8 | 8.2; 23.4 |
| | 8.1; 36.4 | 8.3; 33.7 |
| | 8.2; 25.1 | 8.3; 24.5 |
| Streams | 7.8; 22.4 | 8.1; 21.7 |
| No header | 39.9; 83.8 | 8.6; 40.9 |
| No header, and connections for only 25 ms of searches | Half timed out | 8.3; 26.1 |

So the bucket costs a caller with the header nothing that shows, and one without it two read times.

## What is left

A bundle that cannot be read at all, and a caller that was frozen too. Refusing whenever a look fails would cure the
first, and stop every search without the header in any outage of the bundle, which the lease exists to prevent.
