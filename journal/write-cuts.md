# Cutting a small write, and what stands in the way

This follows [what a write costs](write-path.md). Figures are CPU time on all three nodes, on four cores of a virtual machine whose load was
20 to 95. The same code cost 11 ms in one minute and 18 in the next. So each comparison is of two clusters that ran **at the same time on the
same cores**, three times each. Idle cost is taken off. A *wake-up* is a thread's being scheduled, from `/proc/PID/task/*/schedstat`.

## The problem and the result

One help-desk record (four chunks of 1 KB and 768 dimensions) cost 15 to 18 ms and 80 wake-ups, which was more than that workload's searches.
Bare Python needs 3 ms for the same messages and syncs. The aim was 8 ms for one record and 13 for ten. **Both were missed.**

| | Before | After |
| --- | --- | --- |
| One help-desk record, ms | 16.4, 17.1, 15.9 | 12.9, 14.6, 13.1 |
| Its wake-ups | 85, 70, 79 | 49, 54, 53 |
| Ten new records of 384 dimensions, ms | 27.7, 22.3, 26.5 | 22.2, 19.3, 22.0 |
| Their wake-ups | 125, 104, 140 | 63, 55, 61 |
| Bulk at 384 dimensions, µs a chunk (one pair) | 268 | 240 |

"After" also has the recovery log in the place of the binder's swap, and no look at the bundle in the log process. Those are most of the gain.
The changes on this page alone took the stores' loops from 11.4, 12.6 and 14.9 ms to 10.2, 10.9 and 13.7, and the whole write from 16.5, 17.6 and 24.1 to 16.9, 15.6 and 22.5.

## What was changed

| Change | Gain |
| --- | --- |
| A waiting write is resumed once, not at each of six acknowledgements. A confirmation takes no task and no lock. An ample disk is asked for its room twice a second. One row is coded across an axis by one call of C, and a batch is joined in one loop | Together, the loops went from 9.2, 9.0 and 9.1 ms to 8.7, 8.6 and 8.8. Each alone is below the noise. Adding a record to a warm index went from 143 and 139 µs to 114 and 127 |
| A disk's job goes to the thread that worked last. With one shared queue, the coldest took it and woke the next, which found nothing. The primary starts its own sync after its sends | The threads went from 3.8, 4.0 and 3.3 ms to 3.0, 3.8 and 3.1, and from 45, 46 and 45 wake-ups to 37, 43 and 39 |
| Further updates of a record that was lately replaced do not count as changes of its part. That holds for at most a sixteenth of the records | 2,500 updates of two records among 400: 2 trainings and 12 calibrations became 0 and 1, or 90 µs a write on each replica became 9. 4,000 of five among 2,500: 1 and 3 became 1 and 1 |
| The slots of a record's many subjects are packed as an array, and a plan looks each head up once | 1,000 updates of a record with 50,000 subjects took 2.0 s and held other tenants' writes for 1.5 s. Now 1.0 s and 0.4 s, in one run each, at different times |
| A write skips the steps that only redactions, patches and losses need | Not timed by itself |

`tests/simulation/writes/test_write_costs.py` and `tests/index/test_alike.py` hold the counts.

## What failed

| Guess | Result |
| --- | --- |
| Share commits and messages between the shards of a store process | Not built. The defaults are eight shards and, from ten cores up, eight stores, so a process has one shard. Its slices already share each message and each sync of the manifest |
| Hold writes until a tick of 30 ms, so that they meet warm code | 11.6, 17.8 and 10.7 ms became 11.4, 16.8 and 10.5, for 22 ms more latency. That was at 37 evenly spaced writes a second for each store, so few met. Even when they always came four at once, the gain was 14%, and the wake-ups rose: threads and loop fought for the interpreter's lock |
| Huge pages for the interpreter's heap | 11.5, 13.6 and 13.3 became 10.9, 12.9 and 13.3, for more resident memory. Left out |
| A faster interpreter. Debian's 3.11 is built with profile-guided optimisation, and the one used here is not | 18.2, 15.1 and 20.8 became 17.5, 13.8 and 20.5. So instructions are not the limit |
| Drop the round that confirms a write | Not built. A backup would have to hold searches of a tenant while it has unconfirmed changes, and a hot tenant nearly always has. Chain replication halves the messages, but makes three syncs wait for each other |

## What stands in the way

Before these changes, one update made 2,870 calls of Python functions and 2,340 of C in the stores, and 340 and 370 in the serving process.
The stores' loops spent their time so:

| Share | On |
| --- | --- |
| 36% | Waking, reading and sending: 14 wake-ups and 10 messages, and idle heartbeats |
| 17% | The door, sealing, appending and the catalog, three times. A fifth of that reads the old version, for readers to get until the confirmation |
| 16% | Showing it in the index, three times |
| 12% | The primary's rules and waits |
| 4% | Handing the syncs to threads |

No function has more than 2%. The same adding to the index takes 0.14 ms in a loop, and about 0.4 in a node: each wake-up runs code once, and finds
none of it in the caches. Halving the cost therefore needs half the *distinct* code on each replica, which means a replica's path in C.

Two costs are left that could go without that.

- **Training** takes 16 µs a row on each replica while a part grows, with warm caches, and so at least 2 ms of a write of ten new records. Each
  replica trains and calibrates alone, and a calibration costs 22 ms or more however small the part is.
- **A hot record that is written with `"seen": "*"`** is fenced whenever another try has changed it since this serving process last heard from its shard. Each such
  try is planned and then sent again. With more writes than four cores could take, that gave a p99 of 3 to 11 s. The Python client sends its waiting writes of a record together.

## At the help desk's full size

No change came of this, but it says where the rest goes. All is from single runs, and all but the profile from a crowded machine.

- **The disk grows by the writes themselves.** An update appends 23 KB on each replica, and its old version is zeroed in place until its file is half dead.
  A run's writes are over 2 GB. With 17.4 GB of replicas and 4 of snapshot, [24 GB were too few](bugs/benchmark_hides_full_disk.md).
- **The bytes that are written come in waves.** Each minute's sweep zeroes the old versions: for about 12 s the stores passed 28 to 100 MB/s to the kernel, where they
  otherwise passed 8 to 14. On a disk that is nearly full it also compacts small slices. A calm phase of 20 s may hold a whole sweep or none. That is the likely
  cause of a calm phase with 152 MB/s and 4.25 cores beside a burst with 50 and 3.0, and of a negative `burst_cpu_s` for the stores. It was not shown on that machine.
- **`write_bytes` in `/proc/PID/io` was seven times what was written,** on ext4 under a recent kernel, probably since it counts whole large folios.
- **Walks over every slice** (gauges, weights, half-made writes) are 3% of the stores' time in Python at 5,000 tenants.
- **The coordinator's 30 CPU-s of the burst** are about half the snapshot's purge and its check, a thin slice at a time. Writing a slice's key file
  takes 2 to 3.5 ms and 24 to 41 waits, because its thread fetches the interpreter's lock after each system call.

| Tried for the key files | Result for one file, in three alternating runs. CPU leaves out the stand-in for the search |
| --- | --- |
| Write with no file object, which spares three calls | 39, 41 and 39 waits became 36, 34 and 35. CPU did not fall |
| Write those that wait in one thread, with one sync of the folder (`experiments/grouped_puts.py`) | 3.5, 2.4 and 2.2 ms of CPU became 1.8, 2.0 and 1.7, with 6 waits. But 2.4, 2.6 and 2.4 ms of wall time became 3.2, 4.9 and 4.4, since the files are synced in turn. Certificates wait for that |

The likely cure is one key file for many thin slices, which changes the snapshots' format.
