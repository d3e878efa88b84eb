# The recovery bundle as the outside witness

## The problem

The bundle's copy of the log trailed the replies by a second, and by any length of time while it was away. With ten
erasures a second, a restore forgot 2 of 102 that had been acknowledged, and 100 of 100 after 10 s without the bundle.
An old cluster that thawed went on acknowledging. And when all disks were old or empty, no peer knew better.

## Where the log goes

| Option | Why, or why not |
| --- | --- |
| Wait for the archive's `head` | It exists only with snapshots, needs a key that a majority must give back, and shares its writer with purges. A node that starts could not read it. |
| One object for each entry, under consecutive names | It needs a floor for deletions, and after a failover to an older copy the old cluster writes past a restore's claim. |
| **One small `tail`, replaced by compare-and-swap** | The swap that acknowledges is also the check that nobody has taken over (`models/bundle.py`). |

Only the last was built. It is sealed under the cluster's secret, since every node has the log in the open anyway.
On a local folder, 2,419 swaps during a burst took 3 ms at the median, 7 at p99 and 22 at most.

## Who writes it

Anyone who is asked, since the swap decides. At first nodes asked the tail's last writer. With that node frozen, an
erasure five seconds later still took 811 ms in the simulation, because nothing else had found it silent. Nodes now ask
the log's hub, which they watch already and which has each entry first. The same test is back under 100 ms.

A running node at first took entries that it lacked from the bundle. That was safe, but a node that heard nothing from
etcd then limped along two seconds behind and was no longer found sick. Now only `--trust-disk` takes entries from there.

## Whether the nodes share one

The settings cannot say: `/srv/bundle` may be one mount or three folders. So one node begins an empty tail with a random
origin, and the log records whether the others found that origin. Without the origin, a tail that was begun in a local
folder would pass for the bundle on the day that the shared mount above it failed. Sharing cannot simply be for ever:
a cluster of one shares a folder with itself, and after growing to three machines would stop erasing when the first died.

## Looks, and the word of others

If only a majority of all nodes could stand in for a look, a large cluster whose other nodes do not mount the bundle
would never start. So a control node passes on what is left of its own look, which needs no further argument.

## A bare majority

The plan was for it to write a new generation. The nodes that were away would then have had to tell that from a restore.
Instead it serves once its own start is in the tail. A swap that was under way then fails, or else has landed and is
united with the log first. The code came before the model here: `models/restart.py` was then given the two steps, and
passes (26,467 states), and fails without the union.

The tail also carries each disk's stamp. With positions alone, etcd would have to start on a disk before the log could
be compared, and a backup that lacks only writes would pass. Stamps had to change for it. An old disk used to leap and
tell its peers at once, so that with the right volumes put back one by one, each would have been called old by the wrong
ones still running. It now keeps its stamp to itself until it is refilled.

## What it costs

`python experiments/benchmarks/blocked.py`: three nodes on six cores of a machine that was busy with other work, 133 erasures a
second that reach 96,000 records, no searches. Each figure is from one run.

| | `blocked` p50, ms | p99 |
| --- | --- | --- |
| Before | 23 | 41 |
| With the wait for the tail | 28 | 48 |
| And with [the reached ids](restored-lineage.md) | 28 and 29 | 61 and 61 |

## How it is checked

Each trace of the models is a test in `tests/simulation`. Thirteen rules were switched off, one at a time, and the tests
failed for each. For two of them, the wait before the reply and the wait after a claim, the restore tests passed at
first, and were made stricter. 118 random schedules that each ended in a disaster found nothing.
