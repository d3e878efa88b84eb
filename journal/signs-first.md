# Signs first: fewer bytes for each search

## The problem

At full size the index took 47 to 56 µs of a search on an EPYC with AVX2 only, and [the guess](where-the-time-goes.md#what-stands-in-the-way) was that
memory bounds it. **A search now reads a third less, and the index takes 0.75 of its time in the AVX2 build and 0.89 in the AVX-512 one.** Both were
timed on a newer processor, so the gain on the older one is not known.

**Method.** `experiments/benchmarks/scan.py` holds 2 million chunks of 384 dimensions in 1,000 Zipf tenants, which is 2.5 GB, and searches it from several
processes. The machine was crowded, and runs of the same code differed by a quarter: one pair of them showed 0.8 for a change that gave 0.88. So in the
ratios here, old and new took turns on one core for each batch of 60, on three or four cores at once. That resolves about 2%. There are no counters of cache misses.

| A search reads | Before | KB | Now | KB |
| --- | --- | --- | --- | --- |
| Codes | 2,080 of 100 bytes | 208 | 2,020 tags and signs, of 52 | 105 |
| Their second bits | | | 163, in 1.5 lines each | 16 |
| Centroids | 290 of 196 bytes | 57 | 290 of 100 | 29 |
| Rows and fine vectors | 35 | 31 | 35 | 31 |
| Marks of live rows, tables and hits, estimated | | 15 | | 15 |
| **All** | | **311** | | **196** |

## The options

| Way | Why, or why not |
| --- | --- |
| A prefix of the dimensions | For the same bytes its error is 0.057 of a cosine, where that of all signs is 0.039. Reasoned, not built |
| Skip the second bits of whole blocks | [The first engine](vector-index.md#tenants-of-many-millions) did. Here 126 blocks have 163 survivors, so few blocks could be skipped |
| Signs only, and then the fine vectors | It would halve the codes' memory, but read 163 rows from disk in place of 35 |
| One pass over a list for all of a batch's searches | A batch has about a dozen searches of the largest tenant, over 64 themes. Sorting by tenant [had gained nothing](prepared-searches.md#wrong-guesses) |
| Huge pages | 97% of the index was on them already |
| **Signs side by side, and each row's second bits end to end** | Chosen. A survivor costs one or two lines, and memory does not grow |

A block holds bit planes. One loop of table look-ups (`pshufb`) scores a plane of 16 rows in 9 operations for 32 bytes, with no multiplication, for signs,
narrow codes and centroids alike. Stored codes are unchanged: the order of the bits makes a code and its planes each other's transposes. Centroids have
the bits of their rows. With two, a search scans 5% more rows.

A row is refined if its signs come within 2.8 deviations of the tenth best estimate.

## What each step gains

| Step | AVX2 | AVX-512 |
| --- | --- | --- |
| Signs first, and centroids of two bits | 0.86 to 0.88 | 1.00 to 1.03 |
| The best estimates are kept in order, in place of a bisection for the tenth | 0.94 | |
| Refining in three passes, and a cheaper test of a range | 0.97 | |
| Two-bit codes aim at the same recall as others, not up to 0.006 more | 0.98 | |
| Both ends of each fine vector are touched before any is fetched | 0.96 | |
| The same for one line of each page of codes | 0.99 | |
| **All, in three runs** | **0.75; 0.74; 0.77** | **0.90; 0.89; 0.89** |

- The loop that adds a part's axis ran row by row, since a condition kept the compiler from vectorising it. Vectorised, a warm search of e5 vectors went from 161 to 109 µs.
- A part of 220,000 to 490,000 wide vectors had so few groups of lists that none was skipped. With 1,024 flat lists in place of 3,072, a tenant of 267,000 reads 363 KB of codes and centroids, not 549.

| Recall@10 | Before | Now |
| --- | --- | --- |
| Reference, tenants of 267,000; 89,000; 27,000; 8,900; 2,700 | 0.981; 0.987; 0.980; 0.980; 0.994 | 0.978; 0.988; 0.978; 0.973; 0.992 |
| all-MiniLM-L6-v2 with short queries, 2,500; 7,000; 20,000 docstrings | 0.982; 0.980; 0.980 | 0.980; 0.981; 0.981 |
| e5-small-v2, the same | 0.992; 0.988; 0.985 | 0.991; 0.987; 0.985 |

With 800 other queries the largest tenant got 0.971. The lowest cell of `experiments/recall_kinds.py` is 0.967, as before.

**What it costs.** At 64 dimensions nothing is sifted, and the look-ups are slower than AVX-512's products. With all steps a search there takes
0.95 to 0.96 of its time with AVX2, and 1.01 to 1.04 with AVX-512, where training and merging took 1.13 to 1.28 times as long. At 384 dimensions those were level with AVX-512,
and took 48 µs a record in place of 84 with AVX2. Averaging a list now reads it row by row: in one crowded run a purge took up to a tenth longer and an inspection a fifth,
measured against the time to hide rows. That is about 1 CPU-s of a burst.

## What failed

- **Sifting narrow codes by two of their four bits** took 29 to 30 µs against 23 to 24. They have few bytes to save, and 270 rows had to be refined.
- **A window that shrinks as vectors align,** as that of whole codes does, got a recall of 0.90 in tight clusters. The tag's factor belongs to the whole code, so the
  signs keep an error of 0.32 over the root of the dimensions, even for the query itself.
- **A fixed window** got 0.95 where 4,000 rows are nearly equal. The tenth best estimate is then a lucky one. The window now grows by 8% for each doubling of the rows that are kept.
- **The shallow inspection missed a stale centroid.** It took each centroid's fingerprint from words, which now hold bytes of four centroids. An existing test found it.
- The first build was slower by a half. The compiler had dropped every prefetch that was called through a pointer.
- These gained nothing, within 2%: another lead or hint for the prefetches; larger first tiers; rounds that double and do not treble; earlier prefetches of rows,
  centroids or lists; a loop compiled for 384 dimensions; and no look at the marks of live rows at all.

## Wrong guesses

- *The scan is most of the index's time.* It was half. Choosing among estimates, scoring in full and waiting for dependent loads were the rest.
- *Half the bytes take half the time.* A bare loop read 13 lines out of each 25 in 61 ns, and all 25 in 79. A search also touches about 150 pages, and the gain from
  touching them early suggests that their look-ups, under a hypervisor, cost more than their lines.

## What stands in the way

A bare loop reads 196 KB in about 11 µs, and the index takes 23 to 27. Its waits and its computing follow each other. To overlap them, two searches would have
to take turns within the kernel, every few hundred nanoseconds.

**Lists are stale.** A part is trained again only once it has trebled. Trained afresh, the tenant of 89,000 scanned 2,619 rows in place of 4,681, at a recall of
0.978 in place of 0.985. Summaries, which come later and fit no list, are probably the strays that were 8 to 18% of the rows scanned in the largest tenants of a full-size run.
More rounds of k-means or a larger sample changed the rows by less than calibrations differ. Training once more when a bulk load has ended might save a quarter of the
scan, for 7 µs a row and new lists on disk. It was not built.
