# A cheaper purge

## The problem

Hiding, counting, stubs, overwriting and verification took 129 of the reference burst's 464 CPU-seconds, and the burst had since
risen to between 525 and 629 for no known reason. Writes waited up to 2 s during the purge. A slice with one erased person cost 39
calls of a thread and 12 syncs on its three replicas.

All figures are from a shared virtual machine, on which the same code varied by a third within minutes. Those marked *in process* are of one
replica with 120,000 chunks of 384 dimensions in 60 tenants (`experiments/benchmarks/burst_steps.py`), multiplied up to the full burst on three replicas.

## The untraced loss was the count

`summaries_rebuilt` asked the purge's own rule of every summary that an erasure reached and that still had content. Its author believed
that this reads each summary once in a burst. But a hidden summary keeps its content until the purge, which a burst puts off, so each
was read, opened and decoded about twenty times. Counting was 17% of the stores' event loops in a full-size profile, and three quarters of that was this rule.
At a quarter of the size, with exact accounts, it took 9.5 CPU-seconds, which is about 38 at full size where 9 had been measured before.
That explains about 30 of the rise. The rest was not found: a full-size run of the slow commit's successor cost 445 on a quieter day.

| Option | |
| --- | --- |
| Keep a living parent's number for each summary, and read it only when that parent dies | Not built. It needs memory for every summary, and the rule also reads the id |
| Count the dead sources of each summary | Not built. Deleted parents come back, and roll-ups depend on other summaries |
| **Note which summaries each erasure queued, and judge each once, just before the purge** | Built. It is also truer: a summary of two people who are erased together no longer counts as rebuilt for the first |

The rest of the count now starts from the keys and summaries that hiding has just found. Together, 9.5 CPU-seconds became 2.2, in a run in which untouched work was a third dearer.
An entry with several people of one tenant, and a person with a record that is hidden already, still search again.

## Stubs in their slots

A stub was appended as a frame. That took a sealed block, a sync of the newest file and of the manifest, and then the shredding of the old slot.
A record's stub now goes over its own slot, which a power loss cannot tear. A lone erasure syncs each file twice and appends nothing.

The manifest cannot tell a file from its copy of before such a stub. So only a record that itself names a tombstone gets one, since the door then
knows it in any copy. The others are appended as before, and so are stubs that still name one of several people.

| A record's stub | In a burst, CPU-s in process | For a slice with two records, on real nodes |
| --- | --- | --- |
| Appended | about 7 (13.6 with the summaries' 6 to 7) | 0.75 ms, and two more syncs |
| In its slot, one key at a time | 8.2, with the catalog's table in Python by then | 0.28 ms |
| **In its slot, as columns, with near slots in one write** | 2.6 to 3.4 | 0.55 ms |

So columns lose a quarter of a millisecond where an erasure is alone, for their 120 calls of numpy. They were kept because they write many stubs
almost three times as fast, and two paths would say the same rule twice.

A summary's stub keeps its parents, so it is still appended, at 4.4 to 6 CPU-seconds. A summary that is rebuilt before the purge gets none. Making the
purge wait for rebuilds was not tried again: it gained 7% of the stores' share in an earlier trial, and a real worker is too slow to wait for.

## Slow writes

The suspects were retraining, the first snapshot and long steps. A trace of every slow write showed none of them. The shred held the slice's one lock for syncs while it
synced an old file, for up to 780 ms, and then took its rest with the lock. Syncs now exclude each other by file, nothing rests under that lock, and the file that takes
appends is synced after every 128 places. In the next full-size run, no write waited more than about 115 ms during the purge. Write p99 was still 591 ms, for 626,
because the rebuilds that follow were slow for a reason of their own.

That trace also showed steps of 130 ms in the count. `paced` yields only after a full batch, so a thousand small tenants never yielded.

## Overwriting and verifying

The floor was measured first. A scattered frame of 6.9 KB takes 3 to 5 µs to overwrite and 4 to 6 to sync, and a sync with little to do about 120 µs.
That is 3 CPU-seconds for the burst's 300,000 frames and 2 for its syncs, and index frames have since doubled the places.

| | Before | After |
| --- | --- | --- |
| A slice with two erased records: thread calls; syncs | 13; 4 | 2; 2 |
| The same: verification of its files, ms on real nodes | 1.5 | 1.2 with one call, 0.6 with each column made once |
| Overwriting in a burst, CPU-s in process | 13.3, 14.2, 22 | 8.3 to 8.9; 7.6 to 12.6 with index frames |
| Verifying in a burst, with the index | 15.3, 17.9, 22.5 | 11; 11.7 to 13 with index frames |

Skipping holes saves a third of the time for blank ranges, about 1.5 CPU-seconds: reading the unused room of index frames filled the page cache with zeros.
A loop in C for scattered writes, and one sync for both slots and frames, were not built, since earlier trials of both had gained nothing.

Part of a page that is not cached must be read before it is written. These figures are from commit 9481f4a, and were not taken again:

| Overwriting one record's slot | CPU, µs | Wall, µs |
| --- | --- | --- |
| Cached | 4 to 5 | |
| Cold | 132 to 172 | 500 to 850 |
| Cold, with all of the step's pages asked for first (`POSIX_FADV_WILLNEED`) | 22 | 46 to 51 |

Asking costs a cached place about 1 µs. Writing through a mapping was no better.

## Erasures that are spread thinly

One full-size run of the help-desk workload, with exact accounts in the stores, was cut off during its audit and so has no verdict. Its 8,000 erasures
reached 11,500 slices on the three replicas.

| CPU-seconds | Hide | Count | Stubs | Overwrite | Index | Verify | Compact |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With the sweeps of the same minutes | 5.9 | over 2.2 | 8.2 | 19.6 | 18.5 | 31.9 | 26.5 |

The files of a slice took 2.2 ms to verify, where a slice with two erased records takes 0.6. Each erased record is two reads, and beside a busy loop a thread
pays for the interpreter's lock after each: between 2 and over 500 µs of CPU in a trial. Near ranges now share a read, which alone takes a gap of 900 bytes
from 1.9 to 1.0 µs, and one of 6.9 KB from 2.6 to 1.8. The workload was not run again.

Compaction is dear there because many small files become half dead, and a moved record is indexed again like a new write. Moving the frames and only
changing the index's locators would be the next gain. It was not built.

## Fewer entries

A pass logged `purging` and `verifying` in entries of their own, often once from each node, and every entry costs etcd and each log process.
The first now shares the entry of the counts, and the second that of the receipt. So `purging` shows only once the primary has answered, and
the time of `verifying` may be up to half a second late, or as late as the node's slowest shard. A verification that takes longer than that still announces itself.

## One cap

The pace measured the whole process's CPU, so a store's writes were charged to its purge, and a thread's long step was paid for with one rest of 0.1 s.
Work is now charged for its own steps and for the threads that it starts. A rest is still 0.1 s at most, since the work may hold a lock, but the debt stays,
and new work waits for it, for up to 2 s. Building indexes and copying a shard are not paced.

## Where it stands

This is one valid run of `efface bench --dim 384 --rate 15000`, with exact accounts in the stores, and with the other work on the stores and the log in place.
The earlier figures are from a profile at 64 dimensions, whose frames are a quarter as long and which had no index frames, so they are only a guide.

| CPU-seconds | Hide | Count | Stubs | Overwrite | Index | Verify the files | All |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Earlier | 19 | 9 | 23 | 46 | 5 | 27 | 129 |
| In process | 3.7 | 1.9 | 7.1 | 7.5 | 2.9 | 8.2 | 31 |
| **In the run** | 13.8 | 6.8 | 13.1 | 29.5 | 5.1 | 16.4 | **85** |

The aim of 34 was missed. The whole burst took 292 CPU-seconds, write p99 was 80 ms, and `blocked` p99 was 89 ms.
Every step costs two to four times as much in the run as in process. Hiding meets cold caches at each erasure.

Reading a summary now looks its parents' places up together. With 200 parents that takes 1.3 ms in process, in three runs, where it took 1.8 to 2.2. That helps the audit and
readers more than the burst, in which most summaries are away.

## Why a real run is dearer

For overwriting, the suspects were the interpreter's lock and pages that had left the cache. A profile of Linux showed something else: 16 of the 25 CPU-seconds
in `fdatasync` went to the throttling of writeback, which is paid for each range that goes to the disk. The lock took about 14 in all the stores' work.
And this machine needs 150 ns to reach memory beyond 4 MB, so work that comes back from a rest finds its caches cold.

| A purge of four slices, in process | CPU, ms: median and range |
| --- | --- |
| Before | 268 (250 to 340) |
| Near dead frames are zeroed in one write, with the living bytes between them (since undone) | 242 (211 to 286) |
| **And the work rests only once it owes 70 ms** | 224 (177 to 271) |
| **And its threads take turns while its share is under a core** | 216 (206 to 290) |

The ranges overlap, and the last step's gain is not shown by them. The first had a price: the nodes wrote 2.6 bytes for each erased one, in place of 1.2.

In one profiled full run each, the shredding thread went from 30 to 12 CPU-seconds and the stores' share of the burst from 219 to 169. The second run
had a day's other changes too, and hiding, which none of them touched, was a tenth cheaper in it.

**Two smaller pairs of runs, which differed only in these changes and those to imports and opened parents, showed no gain.** At a quarter of the size, one after the other
on a crowded machine, the burst took 57 CPU-seconds before and 72 after, and etcd, which had not changed, took 70% more too. At 3% of the size, side by side, it took 12.5 and 12.1.

**So the merged write was measured by itself, and undone** (`experiments/merged_zeroing.patch`). In one full-size reference run it was switched off in every second
store process, so that replicas of the same shards did the same work in the same minutes.

| CPU-seconds, multiplied up to the whole cluster | Merged | Not merged |
| --- | --- | --- |
| Overwriting in process, three alternating runs | 12.4, 14.4, 16.6 | 14.6, 12.8, 14.7 |
| Overwriting in the full-size run | 17.3 | 18.8 |
| The same processes' syncs of writes; their verification. The switch is in neither | 19.9; 11.5 | 23.3; 14.9 |

Overwriting took 1.5 CPU-seconds less, of that burst's 324. The other work differed by more, so the two groups were not alike, and no gain is shown. The bytes written doubled.
A full-size help-desk run that was split in the same way gave 19.0 CPU-seconds merged and 19.5 not. That run was not valid: its `blocked` p99 was 91 ms, but one window's search p99 was 255 ms.

| Tried and dropped | Result |
| --- | --- |
| Sealing a batch's blocks in one call | Within 2% |
| Finding an erased record's newest summaries with `bytes.find` in place of numpy | 1% of hiding, in three runs that alternated by erasure on cold caches |
| Debian's Python, which is built with profile guidance | No gain |
| Huge pages for the heap | In one run, 12% off bulk writes and nothing off small ones |
