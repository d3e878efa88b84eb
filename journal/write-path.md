# What a write costs, and what it waits for

Figures are CPU time on all three nodes of a virtual machine that other work kept at a load of 15 to 90. The same code cost up to twice
as much in one minute as in another, so only figures from clusters that ran side by side can be compared. `benchmarks/writes.py` measures one cluster.

## What writes waited for in a burst

At full size (`efface bench --dim 384 --rate 15000` on 14 cores) the write p99 was 626 ms, and the slowest write took 1.3 s. A quarter of
the size did not show it. The suspects were retraining, the first snapshot and long steps, and all three were wrong: the stores' loops
stood still for over 75 ms only three times in the whole burst.

A profile shows where the CPU goes, not what a call waits for. So every 25 ms, each process noted the chain of awaits of every write
that was older than 75 ms, and it noted each slow call of a thread. That showed two causes.

| Cause | Evidence | Cure |
| --- | --- | --- |
| The purge synced an overwritten old segment while it held the lock that every write's sync needs | 191 such syncs took 75 to 782 ms each, and no write's own sync took 75 ms. This made the slowest writes | Syncs exclude each other by file |
| Each primary's built-in worker took a step of eight summaries in every turn of the loop. No turn was long enough to be noted, but a write needs about a dozen | With the first cure alone, the p99 was still 591 ms. Writes waited at the primary for 45 s on end, while summaries were rebuilt | `Pace` resumes one background task in a turn, and lets none run while a small write is under way, for a quarter of the time at most. Rebuilds take shorter steps |

The first reading of the trace blamed only the lock, because its waits were the longest and had a name. The second cause showed only as
many samples in `Primary.committed`.

Three later runs at full size, each with other changes too, had a p99 of 278 and 247 ms before the rebuilds' steps were shortened, and of 105 ms
with that. Backups did not yet give way in any of them. One run with everything had **87 ms**, but was not valid, since its `blocked` p99 was 113 ms. What each cure gives by itself was not measured.

## A small write

Each function on the path was timed by the thread's own clock, in real nodes. One update of a help-desk record took 12 ms with that
metering. The disk threads and the event loop took an eighth each, and no function took more than a fifteenth. The caches are cold at each
wake-up, so what counts is how much different code runs, and how often a process wakes.

| Change | Before | After |
| --- | --- | --- |
| The thread that has synced a segment also raises the manifest | 6 calls of a thread | 3 |
| The index frame travels with the item | 3 parses of a record | 1 |
| The effort is estimated once, and plain text in one pass | 14 scans of a new record's text | 1 |
| The disk's room is asked once, and the memory less often while much is free | 0.77 ms | 0.45 ms |
| A vector of length 1 is kept as it came | 0.25 ms for 40 | 0.05 ms |

`tests/simulation/writes/test_write_costs.py` holds these counts.

The aim was 0.6 of the earlier cost, and it was missed. Two clusters side by side, at 25 calls a second, gave these times in ms. The
second column also has the catalog in Python, index frames and the new keyword runs, which each add work to a write.

| | Before | After |
| --- | --- | --- |
| Ten new records of 384 dimensions | 21.2, 18.8, 20.2 | 20.1, 17.2, 19.4 |
| One help-desk record | 12.0, 10.4, 12.6 | 10.7, 9.2, 7.1 |

The gain of each change alone was within the noise: the single call of a thread gave 13.5, 9.3 and 11.8 ms for 14.0, 13.2 and 12.4, and parsing once
gave 13.5, 10.8 and 15.3 for 13.8, 10.3 and 12.7. Of the stores' time for ten new records, the interpreter now takes 56%, Linux 22% and our C 4%.
The syncs alone take 6%. A write cannot get much cheaper without running much less Python on each of three replicas.

### The budget of a help-desk write

This is one record of 16 KB, from a profile of a full-size help-desk run with 300 writes a second on 14 crowded cores. The floors are estimates, from the rates of bulk
work on this page and from `experiments/commit_journal.py`.

| On three nodes, ms | Measured | Floor |
| --- | --- | --- |
| Adding to the index and the catalog | 2.4 | 0.3 |
| Six syncs, and their calls of a thread | 2.0 | 1.0 |
| Messages and the stores' loops | 1.6 | 0.3 |
| Sealing and appending | 1.1 | 0.1 |
| The primary's rules, which read the old version | 0.7 | 0.1 |
| Parsing | 0.4 | 0.1 |
| The door, the room on the disks, the commit and the rest of the stores' work | 2.7 | |
| The serving process | 1.0 | 0.2 |
| **All** | **11.9** | **about 2** |

No line of Python takes more than 3% of that. `efface bench` reported 16.4 ms for this run. Its figure also has whatever else
the nodes did in those seconds, such as writing the list numbers of the import. Reaching 8 ms needs fewer calls of the index for each write, which
means showing several writes together, and so later than today. That was not built.

### No journal of content

The plan was a small journal in front of each replica's files, so that a commit needs one durable write, not two syncs. A trial had saved a
fifth of a write, against two calls of a thread through an executor. With one cheap call, what is left is the system calls, and
`experiments/commit_journal.py` gave 314, 334 and 338 µs for a segment and the manifest, and 238, 201 and 210 for the journal.
That is 0.3 ms of a write, before the second sealing and the checkpoints. In real nodes on the crowded machine all the syncs of a write took about 1 ms, which bounds the gain.

Against that, the journal is a second copy of content that every purge must empty and every verification must read. A restore from
folders would have to replay it. And a rotten last entry looks like a torn one, where the manifest tells them apart. It was left out.
Syncing the manifest only once a second was refused for the last reason too.

### No write that returns before it is searchable

A call could ask to skip the round that confirms its new records, which saved an eighth of such a write in a trial. It saves nothing for an
update, and every get, scan, preview and snapshot would first have to learn what is committed. It was not built.

## Ingest

The busiest shard's primary sets the rate. So the serving process parses a batch of eight or more records, and the primary checks that the record
which it stores has the draft's chunks, subjects, phrases and `meta` before it uses the frame. A slice takes a frame only with the item's
seqno, the tenant's model and its own rules of parsing, and otherwise makes another. A record that would hold a serving process up for
4 ms is left to the primary, which parses it in steps.

| 60,000 chunks of 384 dimensions, three clusters side by side; µs a chunk | Stores | Serving processes |
| --- | --- | --- |
| Before the catalog left C and segments got index frames | 303, 258, 244 | 48, 42, 39 |
| With those, and each replica parsing | 334, 292, 257 | 44, 37, 34 |
| **Parsed once** | **240, 206, 190** | 57, 50, 44 |

At full size, 14 cores took in 47,600 chunks a second in one run, and 28,000 to 36,000 in six runs before this change. The aim was three times
the earlier rate. The same run put a small write at 23.5 ms, where five of those had 17 to 21.

The price is that the serving processes do a third more for an import, and that the frames travel beside the items.

### Longer steps, as columns

Entering a step's new records in the catalog as columns loses about a tenth in steps of 64, since the calls of numpy cost more than they save. So records that are parsed
already go in steps of up to 256, and a hundred or more enter as columns. Another tenant's write may wait for one such step, of 5 to 10 ms.

| `experiments/benchmarks/admit.py`, µs a record on one replica | Storing | Showing |
| --- | --- | --- |
| 16 dimensions and no words, in steps of 250, singly | 24.7 | 26.5 |
| The same as columns, with less Python in each step | 17.6 | 17.5 |
| 384 dimensions, in steps of 73, 125 and 250 | 42.5, 40.4, 36.8 | 32.6, 27.2, 25.0 |

Two clusters side by side took in chunks of 16 dimensions and no words. Their stores needed 91 and 89 µs a chunk before this change, and 65 both times with it.
At 384 dimensions the rate did not rise, in one pair of runs, and a small call took 15.5 and 13.6 ms for 15.2 and 12.8.

### What was tried beyond that

- **Shipments,** in which the serving process packs blocks ready to seal and a replica makes no object for a record, were built in commit
  9481f4a. They took the stores from 75 to 50 µs a chunk at 64 dimensions, and made calls of ten records dearer. They were not ported.
  They lay out every column of the index a second time, and they know neither the fence's mark in a record nor records that wait for their commit.
  They are the next step if ingest must be faster.
- Larger thresholds for glibc's `mmap` and trimming gained nothing there, in two pairs of runs.

With warm caches and no disk, a replica needs 11 to 14 µs a chunk to decode, seal, enter and index a step. That allows one primary at most 70,000 to 90,000
chunks a second. In a cluster the stores take about five times that on each replica: a fifth goes to training and syncs, a sixth to sockets and the loop, and much of the rest to cold caches and new pages.
