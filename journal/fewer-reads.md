# Fewer reads for a search on disk, and for one across nodes

This follows [cold reads](cold-reads.md). **The goal of 0.7 ms for a cold search was missed:** one of 384 dimensions takes 0.9 here, for 1.0 before.

## The problem

A cell of 100 million narrow chunks spent 2.2 ms on a search. A node had 12,400 files, a process kept 2,500 open, and a search that met a closed one went to a thread.
On separate machines with three times more data than memory, a search made 25 to 30 reads of the disk, each at 27 µs of CPU in the kernel.

`experiments/benchmarks/rows_on_disk.py --model wide|narrow|spread` models those, and a tenant in two cells. The machine was crowded, and the same code
varied by a third from one minute to the next: runs in turn first showed a gain of a third that was not there. So the times below are of old and new **at once, on the same cores.**

## Which rows to read

It read the 20 best estimates, and then all within 2.4 deviations of the tenth true score. We replayed other rules on recorded estimates.
Each cell has the rows read, the rounds, and the recall lost. The narrow case holds the neighbours of 100 queries among 60 million.

| Deviations: below the tenth estimate; then below the tenth true score | 384 dimensions, 200,000 rows | 8 dimensions |
| --- | --- | --- |
| Before | 43; 2.1; 0.001 | 84; 2.8; 0 |
| Until the expected loss is 0.1 rows | 42; 2.2; 0.002 | 91; 2.7; 0 |
| 1.5, and no second round | 23; 1; 0.026 | 36; 1; 0.037 |
| 2.0; 1.2 | 30; 1.1; 0.010 | 52; 1.2; 0.006 |
| 2.4; 1.9 | 38; 1.2; 0.002 | 70; 1.4; 0.001 |

We had hoped to halve the reads for the recall between 0.98 and the promised 0.95. It is not there to spend: a tenant of 30,000 wide rows has 0.966.
So codes of two bits get 2.4 and 1.8, and those of four 2.04 and 1.44. Collapsed searches and those for under ten hits keep 2.4 twice.

| Whole searches, 600 queries: recall; rows | 2.4; 2.4 | 2.04; 1.44 | 1.8; 1.2 |
| --- | --- | --- | --- |
| 8 dimensions, 300,000 rows | 0.978; 27.5 | 0.974; 22.4 | 0.972; 20.6 |
| 64, 150,000 | 0.972; 25.9 | 0.970; 21.1 | 0.967; 19.4 |
| 128, 40,000 | 0.967; 19.2 | 0.963; 16.8 | 0.961; 15.9 |

## Finer codes for narrow vectors: built, and not taken

A tenant of 200 million chunks of 8 dimensions, on separate machines, made 135 reads a search and served 1,320 searches a second of 3,000. Its rows lie closer
together than the codes can tell: the rows within a margin grow with the seventh power of its angle. No rule for reading cures that, as the first table shows.

But such a vector is padded to 32 dimensions, and no query has any length in the other 24. So `experiments/shaped_narrow_codes.patch` has the encoder step pairs of levels while that lowers the error in
the real dimensions. A code keeps its size and its scan. Its error falls from 0.115 to 0.047, and the rest is mostly the query's six bits and the factor's eight.

| 8 dimensions: recall; rows read | Today | With the patch |
| --- | --- | --- |
| 200,000 rows | 0.977; 21.9 | 0.982; 14.5 |
| The neighbours of 100 queries among 3 million | 0.990; 31.2 | 1.000; 17.9 |
| Among 100 million | 0.992; 67.4 | 0.996; 26.9 |

The patch also needs 1.8 deviations in later rounds, which its first row lacked: with 1.44 it lost 0.013 among rows that all but tie.
The last two leave out what a scan of all the rows would miss. Our first try kept each code's factor, and had a recall of 0.88: the error along the vector had grown fivefold.
A row costs 2.5 µs to encode, for 0.2, and a call 3 more. **It serves only vectors of up to 8 dimensions,** which are the large run's stand-ins and no user's. So it is not in the product.
Wider stand-ins ease the same crowding with today's codes: 41 rows at 12 dimensions and 40 at 16, among 100 million.

## The other changes

| Change | By itself |
| --- | --- |
| Keep all descriptors that the limit spares, about 12,600 of 20,000. The loop opens a file if Linux can find it without the disk | Not timed at full size. Opening was a ninth of that cell's profile, and threads a third |
| Spans within 4 KB of each other, such as a record's wide chunks, are one read | With the new rule, 92 to 73 KB from the disk a search |
| A direct read first asks `cachestat` (Linux 6.5), and takes what the cache has | 73 to 60 KB, with a third cached |
| One turn in 4 fills the cache, not one in 16 | Not measured. At 500 searches a second, 4 GB took 24 minutes to fill by arithmetic, and takes 6 |
| The verification asks for a slot table before it reads it, so Linux reads nothing ahead | A cold scan reads 6.5 MB for 25.9 (8 dimensions) and 1.3 for 8.5 (384), three times each. Its effect on searches' tails was not measured |
| A node that asks another sends the ranks of what it has found | The other reads 19 rows for 32, and sends half the hits |
| A search's slices are one group of reads, each as long as the tenant's blocks | About a tenth of a search of six slices; timed in turn, so within the noise |
| [Replicas are asked in turn](bugs/six_shards_one_replica.md), and one tenant's forwarded searches are not given up after 10 ms | The busiest node of six makes 1,231 searches, for 1,758 |

All together, before the last changes to the rule and to the filling. CPU a search, µs:

| | Before | After |
| --- | --- | --- |
| A real node, 384 dimensions, 500 a second, cached | 680, 700, 780 | 632, 636, 604 |
| The same, a third cached | 980, 1,064, 1,028 | 880, 912, 880 |
| The index alone, 8 dimensions, one slice; six | 309; 532 | 264; 367 |
| Six nodes, 100 searches a second each (in turn, one run; "before" has the single round) | 3,204 | 2,650 |

## What was not taken

| Option | Why not |
| --- | --- |
| Submit direct reads on the loop, and resume from an eventfd | Not built. The hop is about a seventh of a cold search, but `io_submit` waits for a file's extents when they are not cached, and no loop may wait for a disk |
| Read past the cache from a tenth of misses on | 805 to 950 µs for 850 to 985. But the cache would then hardly ever fill, and a miss costs far more on a slow disk |
| Let searches of up to 1.5 ms share the queue's batches | 630, 610, 680 µs for 640, 610, 640: no gain |
| Find the vectors in C, and decode only the hits | Not built. A second parser of blocks, for 6% by the profile |
| Exchange estimates between nodes before either reads | Not built. A further call costs more than the 13 rows that it would save, when those are cached |

## What stands in the way

With its rows in memory the wide node takes 250 µs. A cached row adds about 9: a third in the kernel, and the rest in slicing, opening and decoding it in Python.
No function has over a tenth of the profile. The second round, which we took for the main cost, was a small one.

The rows cannot get much fewer while the codes stay as they are. Ten are the hits, and the rest are those that the codes cannot tell from them.
Only more bits a row in memory would cut those, or files in the order of the lists, so that neighbours share a read.
