# Searches whose rows are on a cold disk

## The problem

A search that missed the page cache gave up on the event loop, and a thread made it again from the start. We had timed that one search at
a time, where it looked cheap. The first runs on separate machines, with more data than memory, showed what it costs under load. At 384
dimensions nearly every search missed, with about 27 reads of the disk, and took 4.7 ms of CPU. Three serving processes could not hold 667
searches a second, and 9% timed out.

The disk was not the limit: it answered in 0.13 ms. A profile showed the scan and the reads made twice, the thread's buffers wiped after
each search (6%), and 47,000 context switches a second, since the loop and the thread pass the interpreter's lock at every read.

## Options

| Option | Verdict |
| --- | --- |
| Send a cold tenant's searches straight to the thread | Not built. It keeps the wipe and the passing of the lock |
| All reads of a round in one native call, or by io_uring | Not built. It adds C, and containers often forbid io_uring |
| Let the loop block in the read | Not built. One slow disk would stop every tenant |
| **Start all reads, then poll for them on the loop** | Chosen. Most have ended by the time that the last is started |

A call may poll 400 times in vain, which is one to two milliseconds. If that is not enough, the search goes to the thread as before, and
each later call earns only 20 polls until one succeeds. So a slow disk costs under 0.1 ms of polling a search.

## What it gains by itself

One run each on the same three machines, with 16.7 GB of data, 5 GB of memory and 2,000 searches a second. They were not alternated.

| | Before | After |
| --- | --- | --- |
| CPU a search, ms | 4.7 | 2.9 |
| With no erasures: p50; p99, ms | 761; 1,396 | 12; 28 |
| In the burst: p99 of the worst 10 s, ms | 2,142 | 203 |
| Searches that failed | 9.2% | none |

The run is still not valid ([single cells](large-run.md#single-cells)). A warm read now makes one more Python call for each row, and we did not
time that, nor a disk that is too slow to poll.
