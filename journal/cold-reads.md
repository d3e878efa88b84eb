# Searches whose rows are on a cold disk

A batch's reads go in one call, and a search that must wait is parked. This replaced polling, which is told last.
What a full cell then showed is in [fewer reads](fewer-reads.md), which changed the rounds, the descriptors and the direct reads below.

## The problem

A search with rows on disk left its batch. It read each row through `ctypes`, opened, decoded and scored it in Python, and polled on the event
loop for those that were cold. On a cell of three nodes that cost 1.68 ms a search cached and 3.2 cold, and no cold run was valid.

## Options

| Option | Verdict |
| --- | --- |
| Read, open, parse, score and render all in C (`experiments/disk_rows_in_c.patch`) | 0.33 ms cached, at 8 dimensions and with the look at the bundle gone too. But it links libcrypto, parses frames a second time, keeps keys and files in C, and covers only plain vector searches of one node. Polling in C took 400 to 1,250 calls a search |
| Submit direct reads on the loop, and resume from an eventfd | Not built. In that patch direct reads blocked the loop, and `io_submit` can itself wait for a full queue or for a file's extents |
| io_uring | Not built. Containers often forbid it, so the other ways would be needed anyway |
| **A search yields the blocks that it needs. One native call takes what is cached for the whole batch, and a thread reads the rest in one call** | Chosen. The same steps serve words, filters, hybrid searches, other nodes' searches and the long searches' thread |

Blocks are still opened by `cryptography` and decoded by `msgspec`. On the loop, a search's reads of one slice stop at the first miss, since each miss has the kernel start a
read. The loop opens no file. Where `RWF_NOWAIT` is refused, every read goes to the thread; where direct or asynchronous reads are, they go through the cache.
A slice that misses more than half of its reads is read past the cache, but for one turn in 16, which tells when that has changed.

A parked search holds hits and opened blocks, so a purge waits for it, and the verification counts any that is older than the purge. A row that was overwritten meanwhile
fails its tag, and the search is made again.

## What each change gains

The machine was crowded throughout (a load of 25 to 70 on 32 cores), and the same code varied by half from one minute to the next. Only figures in one row were taken together.
Searches are of 384 dimensions, and read 38 rows in two rounds.

| CPU a search, µs, in one process and in batches of eight | Before | After |
| --- | --- | --- |
| Cached: one native call for the reads | 548 to 595 | 311 to 368 |
| Cached: with rounds in columns too, and only likely hits rotated | 589 to 884 | 360 to 415 |
| Cold: through the cache | 1,699 to 2,784 | 823 to 1,081 |
| Cold: past it | | 759 to 944 |

Columns cut the Python calls by a fifth, but their gain in time is lost in that noise. Direct reads won eight of nine pairs, by about a tenth.

`experiments/benchmarks/rows_on_disk.py --rate 600 --seconds 3` times all processes of one real node, three times each. Old and new took turns, but for the last new run.
The new side also has the cheaper look at the bundle and the prepared searches, which were not timed apart.

| Share in the page cache | Before: µs; failed | After: µs; failed | p99 after, ms |
| --- | --- | --- | --- |
| All | 1,378, 1,272, 1,278; none | 1,044, 967, 911; none | 47, 31, 17 |
| A third | 1,767, 1,744, 1,883; 11%, 21%, none | 1,289, 1,361, 1,128; none | 47, 38, 23 |
| Dropped four times a second | 2,067, 1,789, 1,917; 18%, 19%, 4% | 1,389, 1,333, 1,417; none | 55, 36, 44 |

Two cold runs of `efface bench`, with three nodes and their load on four cores and 1,000 searches a second, showed no leak, lost write or failed search. Neither was valid:
the worst p99 was 116 ms, and 1,277 when the cores were full.

## What stands in the way

**The goals of 0.33 ms cached and 0.7 cold were missed.** The same node took 233 µs with its rows in memory, at 1,000 searches a second.

- Reads, the cipher, scores and the scan come to about 150 µs cached, which is the roofline for 38 rows. In a serving process the interpreter took 59% of the samples, and the kernel 16%.
- The queue takes a search of over 0.3 ms for dear, and then makes each by itself, on cold caches. With that limit at 1 ms, one run took 687 µs for 860. It was left, since it guards other tenants.
- Going further needs the rounds of a whole batch in C, with only the cipher called from Python: a second parser of frames, and about 150 lines.

## When the reads fall behind

The queue sees neither the wait for a thread nor the work after a read. So up to 1,024 searches waited, which is the second of latency above, and
further ones went on to the long searches' queue.

| Option | Verdict |
| --- | --- |
| Put a search back into the queue after each read | Not built. The backlog is before the read, not after it, and the queue would refuse searches whose reads have been paid for |
| Start no search while the threads are behind | Not built. Tenants in memory would wait for the disk too |
| **The queue's own rule (`base/backlog.py`), for the wait for a first read** | Chosen. Searches that have had a turn go first, and are never refused |

`rows_on_disk.py --seconds 5 --kept 0 --connections 1500`, old and new in turn, on two cores of a crowded machine. For the first row each read was made
to sleep 0.2 ms, so that the threads could serve about 525 searches a second, and a call took 80 ms.

| | Before: p99 of those served, ms; failed | After |
| --- | --- | --- |
| A slow disk, 750 a second | 4,282, 5,513, 5,356; 0%, 3%, 0% | 390, 376, 392; 32%, 34%, 30% |
| The real disk, 1,200 a second | 241, 110, 149; 28%, 2%, 7% | 116, 61, 192; 24%, 0%, 11% |
| The same at 600, beside four busy loops | 230, 344, 223; 19%, 37%, 2% | 186, 128, 220; 10%, 0%, 41% |

In the last two the loop was mostly behind too, so the queue already refused searches, and the differences are within the noise. The run with three nodes was not repeated.

## Read-ahead

This disk reads 8 MB ahead. Searches now have descriptors of their own, with none. We also tried turning it off for the stores (`experiments/benchmarks/read_ahead.py`, three runs each):

| Cold files | With: MB read; ms of CPU | Without |
| --- | --- | --- |
| Whole, in steps of 256 KB, as a start or an audit reads them | 248; 37 to 53 | 248; 162 to 212 |
| One record in 50 | 8 to 9; 32 to 35 | 7; 30 to 33 |
| Runs of 40 records, one by one | 66; 9 to 11 | 7; 44 to 53 |

It saves bytes only in the last case, and costs four to five times the CPU in two. So the stores keep it.

## The first answer: polling

A search that missed the page cache gave up on the event loop, and a thread made it again from the start. We had timed that one search at
a time, where it looked cheap. The first runs on separate machines, with more data than memory, showed what it costs under load. At 384
dimensions nearly every search missed, with about 27 reads of the disk, and took 4.7 ms of CPU. Three serving processes could not hold 667
searches a second, and 9% timed out.

The disk was not the limit: it answered in 0.13 ms. A profile showed the scan and the reads made twice, the thread's buffers wiped after
each search (6%), and 47,000 context switches a second, since the loop and the thread pass the interpreter's lock at every read.

| Option | Verdict |
| --- | --- |
| Send a cold tenant's searches straight to the thread | Not built. It keeps the wipe and the passing of the lock |
| All reads of a round in one native call, or by io_uring | Not built. It adds C, and containers often forbid io_uring |
| Let the loop block in the read | Not built. One slow disk would stop every tenant |
| **Start all reads, then poll for them on the loop** | Chosen. Most have ended by the time that the last is started |

A call may poll 400 times in vain, which is one to two milliseconds. If that is not enough, the search goes to the thread as before, and
each later call earns only 20 polls until one succeeds. So a slow disk costs under 0.1 ms of polling a search.

One run each on the same three machines, with 16.7 GB of data, 5 GB of memory and 2,000 searches a second. They were not alternated.

| | Before | After |
| --- | --- | --- |
| CPU a search, ms | 4.7 | 2.9 |
| With no erasures: p50; p99, ms | 761; 1,396 | 12; 28 |
| In the burst: p99 of the worst 10 s, ms | 2,142 | 203 |
| Searches that failed | 9.2% | none |

The run is still not valid ([single cells](large-run.md#single-cells)). A warm read now makes one more Python call for each row, and we did not
time that, nor a disk that is too slow to poll.
