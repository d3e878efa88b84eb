# The index for large tenants

## The problem

A whole search should cost under 100 us, and a burst removes a tenth of all rows while searches run. Removal has to reach
everything made from a vector. Libraries keep trained centroids, codebooks and graph edges, so with them a provable
removal is a rebuild.

## What was measured

`experiments/vector_rivals.py`: one thread, warm caches, 500 queries, a busy machine. Each rival's effort was tuned with
hindsight towards recall@10 of 0.97, and it returns ids only. Ours tuned itself and writes the reply. Our build time also
includes hits, postings and every retraining on the way up. Cells are recall, search and build.

| data | ours | faiss IVF flat | faiss IVF PQ fast-scan, 100 rescored | usearch HNSW |
| --- | --- | --- | --- | --- |
| MiniLM, 49,500 x 384 | 0.978, 119 us, 0.7 s | 0.974, 756 us, 1.0 s | 0.974, 225 us, 2.8 s | 0.974, 346 us, 12 s |
| reference, 130,000 x 64 | 0.976, 25 us, 1.0 s | 0.970, 248 us, 0.7 s | 0.951, 366 us, 1.2 s | 0.975, 468 us, 14 s |
| reference, 130,000 x 384 | 0.977, 44 us, 2.4 s | 0.979, 342 us, 2.9 s | 0.979, 140 us, 7.2 s | 0.980, 370 us, 20 s |
| noisy, 130,000 x 64 | 0.981, 114 us, 0.8 s | 0.985, 1,936 us, 0.6 s | 0.919, 341 us, 1.4 s | 0.956, 2,035 us, 21 s |
| uniform, 130,000 x 64 | 0.978, 99 us, 0.8 s | 0.990, 1,467 us, 0.4 s | 0.897, 303 us, 0.8 s | 0.929, 2,326 us, 29 s |

Tuning stopped at 2 ms a search or 500 lists, which is why some rivals end below the target. Removing a tenth of the rows
took us 13 to 25 ms. For a rival it costs the build.

## The choice

Inverted lists over 4-bit codes, in our own kernel.

- **Codes are not trained.** A fixed rotation makes coordinates near normal, so one quantiser fits all data. Codes are not
  residuals either, so a centroid can change without touching them. The price is a larger error, paid by rescoring every
  row within three standard deviations of the tenth best: 24 rows at 64 dimensions and 15 at 384. A fixed 100 would be
  more work on ordinary data and too little on near-duplicates.
- **A centroid is the mean of rows now in its list.** A purge copies the touched lists and averages them again. Verification
  recomputes the mean and compares bytes.
- **Lists are appended to**, with one set of centroids for up to 33 million rows. Tiers of immutable segments were
  considered and not built: each would add its own centroids and lists to every search.
- **The stopping rule is fitted**: a threshold on a centroid's cosine, linear in the best cosine and the tenth best score.
  Six shapes are set to the target recall, and the cheapest is kept.

## What went wrong on the way

- **Rehearsing on the index's own rows flattered it.** A row and its sibling chunks pull their centroid towards them. At
  384 dimensions a target of 0.98 gave 0.959 to 0.974. Now a quarter of the items stay out of k-means, and a query's item
  is subtracted from its centroid. A gap is left: the same tenants give 0.966 to 0.983. Growth since the last calibration
  is the suspect, but that was not isolated.
- **New topics were lost.** With clusters arriving one after another, recall fell to 0.89 overall and 0.38 for the newest
  rows, which were scattered over lists that did not describe them. A row that fits no centroid now goes to a list that
  every search scans, and the part is trained again when that list holds an eighth of it. The same test gives at least
  0.97 overall and 0.966 for the newest rows. Such data retrains far more often.
- **A crowd of near-duplicates** is split among lists at random, and got 0.88. Lists within 0.03 of the best are now always visited.
- **The scan waited for memory.** 48 us a search became 29 us once each piece of a list was fetched during the piece before,
  across list ends, and the next list was picked with integer maxima. Part of that gain came from a lower recall target in the same run, which scanned a quarter fewer rows.
- **The number of lists hardly matters.** At 64 dimensions, 2 and 4 times the root of the row count gave 28 and 26 us, and
  doubled the training cost. At 384, 1.2 and 2 gave 31 us both. We use 3 up to 128 dimensions and 2 above, and 2.5
  times that once lists are grouped.

## Tenants of many millions

At first a slice was cut into parts of a million rows, each searched to its own recall, so a search cost in proportion to
its tenant. Figures are for one tenant of the reference data, as `benchmarks/index_growth.py` measures it, on a machine
whose other work moved them by up to a third.

| 16.7 million rows | Parts of a million | One part |
| --- | --- | --- |
| 384 dimensions: search; recall | 3,345 us; 0.990 | 814 us; 0.979 |
| Codes read in full; signs read | 301,000; none | 15,800; 84,000 |
| 16 dimensions: search; recall | 973 us; 0.996 | 146 us; 0.980 |
| Building, for a row, at 384 and at 16 dimensions | 11.3 us, 3.3 us | 11.6 us, 2.8 us |
| One person, at 384: purge; shallow inspection | 0.07 s; 0.17 s | 0.16 s; 0.37 s |

From 1 to 16.7 million rows the cost grows 5.8 times at 384 dimensions, where it grew 19 times. It is no square root: on
this data a query's neighbours are spread over a whole theme, whatever the number of lists. The price is in the last row:
a purge reads the row numbers in every list of the part, though it rewrites only those that held the person.

- **One ranking of lists across the old parts** was not built. It would still rank every part's centroids, 24,000 of
  them, and visit lists a seventeenth as selective.
- **Centroids are in groups of 32**, each with the mean of its members as its own centroid, so a purge recomputes one more
  mean and verification checks it. A new row looks in the 8 nearest groups. At 3 million rows, 3, 6 and 16 groups made a
  search meet 39,000, 35,000 and 29,000 rows, and cost 4.5, 5.0 and 7.0 us a row to add. A search looks in as many groups
  as the rehearsal asks for, doubled: without that margin it asked for 16 and for 36 on like data.
- **Twice the lists, a sample 2.5 times as large, or 12 rounds of k-means** each saved 12 to 22% of the rows, for 14 to 23%
  more training. None was taken.
- **A row's number needed 25 bits,** which left 7 for its factor where there were 12. Factors lie within a few percent
  of 1, so steps that shrink with the dimension lose nothing that recall shows.
- **Strays were a third of the scan.** One ordinary row in 300 is no matter in a small part, and was 46,000 rows in a large
  one. The threshold now falls with the number of lists, and 2,000 are left.
- **Signs first.** Above 96 dimensions a block keeps its signs together, a quarter of its bytes. Once most blocks fall short
  of the tenth best by three standard deviations of that estimate, only signs are read. Recall was the same to three places
  with it and without, on three kinds of data, and real sentence vectors took 54 us against 78 to 103. We expected a third
  of the cost for each row, and got 5.2 ns against 8.3. Signs laid end to end over a whole list took 3.1 ns in a mock-up,
  and were not built. The same layout made a warm scan of 64 dimensions slower by up to a half, so narrow rows keep the old one.
- **Rehearsals were most of the training,** since each query scanned every row. Now 32 do, and the rest go three times as
  far as any of those needed. Recall was the same to three places on five kinds of data.
- **Prefetching stumbled at the end of each list,** whose last piece was often one block. With a fixed lead, the reference
  workload's search went from 28 to 25 us at 64 dimensions and from 30 to 24 at 384, run in turns on one core. Before
  that, the changes above had left it level at 384 and 5% slower at 64.

## Memory

A row took 40 bytes in a table that grew by halves, and a Python dictionary from keys to rows took 15 to 20 more a chunk,
which the index did not count. A row now takes 32 in pages, and the table of keys 3 to 4 a chunk. With 16 dimensions, two
words and nothing else resident, a chunk takes 80 bytes where it took about 103; in a tenant of 130,000, 81 against 128.
Of the 80, the row with its key is 32 and the code 20; the rest is postings, terms, the table of keys and slack.

Holes were the surprise, since the heap gives memory back only in stretches of 64 MB:

| After training 2 million rows of 384 dimensions | Resident bytes a chunk | |
| --- | --- | --- |
| Old lists left holes between the other blocks | 419, of which 281 in use | |
| A heap for large lists alone | 452 | The new lists had settled in the gaps between the old |
| New lists only in wide holes or on top | 318 | |
| With 17 words, and adds during the training | 630, of which 375 in use | Nothing was wiped while a thread ran |
| Only lists and tables of rows wait for a thread | 478, of which 353 in use | |

## What it costs elsewhere

Adding a record of four chunks takes 8 to 12 us and its share of training 9 to 11 us, at 64 dimensions. The aim was 10 us in all. In
the profile the largest single item is the first touch of fresh memory in a virtual machine, about 6 us a record.
Nothing of ours is over 9% of it.

## Rebuilt in Python

Everything above describes the first engine, at e2178d0. Its 3,500 lines of C held the allocator, the directory, visibility,
training, the purge and verification. It ordered equal scores by row number, so replicas disagreed after a restart. And short
real queries got a recall of 0.92 to 0.97. The second engine keeps the lists, the untrained codes, the strays, the groups and
the rehearsal. Python owns the memory and the rules.

**The aim was 700 lines of C, and it has 1,472** (1,280 without blanks and comments). None keeps state or allocates. The
first version had 1,180, with long lines, and did the purge's and the inspection's passes in numpy. On 1,000 tenants those cost
2.7 and 2.9 times the old engine's, since most tenants are small and a pass was some 80 numpy calls. As single counting loops
in C they are about level.

### Old against new

Both engines in one process, taking turns every 1,200 searches or 50 adds, on the reference workload. Separate processes on the
same busy machine differed by a quarter from run to run, which hid every change. Cells are new CPU over old, the lowest and highest of four runs.

| | 4 million x 64 | 2 million x 384 |
| --- | --- | --- |
| vector search, in batches of 30 | 0.77 to 0.80 | 0.95 to 1.00 |
| keyword search | 0.84 to 1.00 | 0.90 to 0.96 |
| the same while an erasure waits | 0.98 to 1.09 | 1.00 to 1.05 |
| hybrid search | 0.80 to 0.82 | 0.98 to 1.02 |
| search filtered by subject | 2.0 to 2.2 (15 to 20 us more) | 2.1 to 2.4 |
| purge | 0.76 to 0.90 | 0.99 to 1.16 |
| inspection, which now also checks the bytes that no row owns | 1.16 to 1.25 | 1.10 to 1.28 |
| adding 250 records a call | 1.07 to 1.09 | 1.06 to 1.09 |
| their training and merging | 1.06 to 1.15 | 0.89 to 1.05 |
| adding 1 record a call, upkeep included | 1.05 to 1.11 | 1.19 to 1.41 |
| adding 10 records a call, upkeep included | 1.25 to 1.36 | 1.33 to 1.51 |

**Small writes were meant to cost no more, and do:** 0.1 to 0.2 ms more for a call of ten records. It was kept, since the
reference cluster would lose 15 to 35 ms of CPU a second by that, and gain about 400 in searches at 64 dimensions. At 384 the two about cancel. A chunk takes 528 bytes for 590, and 1,255 for 1,427. With no text in memory it takes 171 for 383,
in a tenant of a million chunks of 384 dimensions. A tenant of eight chunks takes 11.5 KB for 10.7, and twice as long to open and fill.

One tenant of 480,000 x 384 on 12 shards of a node, one run each: vector 335 → 176 us, words 840 → 88, both 2,461 → 368. One call
now carries one threshold through all of them, and renders only the winners. Each shard still has lists of its own.

One tenant of 6 million x 16, one run each: purging one person takes 0.07 s for 0.10, and inspecting 0.20 for 0.17. While it was loaded
1,000 chunks a call, the p99 of an add was 23 ms for 14, and the worst 284 ms for 160. The cause was not isolated; tables of rows and
keys grow on the event loop. A full shard was not run.

### What is different, and why

- **A list is blocks that never move, named by an immutable table with a mask for each.** A row goes into any free lane, and
  the purge zeroes lanes in place. Lists as single extents would need a call to the allocator for each one that fills, or is purged.
- **New rows lie loose,** where every search scans them, until there are 160 or a twelfth of a usual scan. Sorting them into
  lists is some 25 numpy calls however few they are. They also make catching up after a training trivial.
- **Two bits above 192 dimensions, in place of sifting by signs.** That halves the codes and removes a second layout. A search
  scores 27 rows in full, not 14, and reads as many from disk when memory is short. The search is no faster for it at the
  reference size: what it saves goes into the recall below. Centroids have 4 bits, so one loop scores rows, centroids and groups.
- **The scan works in rounds.** It scores a queue of blocks without a branch, and only then asks whether the best are live.
- **Scoring in full has two passes.** With one window below the tenth best *estimate*, e5 got 0.942 to 0.956 though it scanned
  half or more of its rows: the best estimates are mostly too high. A wider window, with the floor then set from the true scores of the first 15, gave 0.976 to 0.987.
- **Ties go by 32 bits of the item's key, less the chunk's number.** Score and tie are one integer, and postings' documents carry
  the tie, so no row is read for it. Rows on disk are scored by the same loop as those in memory. Two tied rows with the same
  32 bits can still swap.

### Short queries

25,000 Python docstrings of up to 50 words, and 500 queries that are the name or the first five words of another. Recall@10 with
3,000, 15,000 and 25,000 of them:

| | all-MiniLM-L6-v2 | e5-small-v2 |
| --- | --- | --- |
| first engine | 0.918, 0.966, 0.945 | 0.972, 0.958, 0.943 |
| now | 0.971, 0.975, 0.976 | 0.993, 0.994, 0.992 |

The guess was that the rehearsal is too easy. It was the choice of the *cheapest* rule: all shapes reach the target on stored
rows, and the cheap ones stop early for a query that is far from every centroid. MiniLM, with the target at 0.98:

| weights of the tenth best score, and of the best centroid | short queries, 24,000 rows | stored chunks as queries | rows scanned, reference 60,000 x 64 |
| --- | --- | --- | --- |
| 0.5, 0 | 0.897 | 0.982 | 4,154 |
| 1, 0 | 0.925 | 0.977 | 3,779 |
| 0.5, 0.5 | 0.953 | 0.981 | 4,177 |
| 0.6, 0.8 | 0.972 | 0.981 | 5,016 |
| 0.5, 1 | 0.976 | 0.981 | 5,640 |

The shape is now fixed at 0.65 and 0.7. It was chosen on these same queries, so the figures above flatter it somewhat. e5 now scans nearly
all its rows. Subtracting a mean might cure that, and was not tried, since a mean of stored rows is derived data.

### What went wrong

- A search took a list's number from its centroid's tag. A purge that empties the list zeroes the tag, so list 0 was scanned
  twice and a record came twice. The test with readers in other processes caught it.
- Fine vectors that were not scaled to their own length after rounding got 0.92 among near-duplicates.
- Rehearsing with centroids that were the mean of all rows flattered the real ones, which lack the rows that came since. Now 12% are left
  out, and each calibration averages the real ones again.
- At 384 dimensions, 1.5, 2.2 and 3 times the root of the rows as lists gave 1.02, 0.93 and 0.94 of the old search, and 0.83, 0.99 and 1.22 of its training.

## A recall target above 1

At the reference size, `efface bench --dim 384 --rate 45000` was invalid in three runs of three, and up to a third of its searches
timed out. The second rehearsal holds out every n-th row, and counted the items in its sample by their first chunks. If n is a
multiple of the chunks in a record, the sample may hold no first chunk. It then counted as one item, the allowance for sampling
error raised the target from 0.975 to 1.016, and the stopping rule was allowed to miss nothing. Every test still passed, because
they all bounded recall from below, and the only bound on work used records of one chunk.

Items are now counted by their lots. Rows scanned for a search, in 16,800 to 25,200 rows of 64 dimensions in overlapping clusters:

| Chunks a record | Before | Now |
| --- | --- | --- |
| 1, 2, 5 and 7 | 939 to 2,256 | 939 to 2,256 |
| 3 and 6 | 1,225 to 13,473 | 1,225 to 2,303 |
| 4 and 8 | 1,150 to 16,524 | 1,150 to 1,985 |

`test_the_rows_scanned_do_not_depend_on_the_chunks_a_record` bounds them at 3,500. Its first draft used well-separated clusters, and
passed without the fix (448 rows against 425): a target of 1 is cheap where every neighbour is in the nearest list.

## The index of 0.2.0 by itself

One thread of an AMD EPYC with AVX-512, on a machine busy with other work. Ranges span the runs. Times are CPU for the
index alone, reply included, on the reference workload with cold caches: `python benchmarks/index.py`.

| | 4 million chunks x 64 | 2 million x 384 |
| --- | --- | --- |
| vector search | 22 to 26 us | 28 to 35 us |
| recall@10, by size of tenant | 0.970 to 1 | 0.967 to 1 |
| keyword search, three words | 16 to 28 us | 12 to 14 us |
| hybrid search | 56 to 72 us | 51 to 70 us |
| add a record of 4 chunks in a batch | 20 to 23 us | 35 to 43 us |
| training and merging, for each record added | 15 to 18 us | 23 to 25 us |
| add one record alone, with its share of those | 140 to 165 us | 180 to 195 us |
| purge a tenth of all rows, in two passes | 1.0 to 1.1 s | 0.7 to 0.8 s |
| verify after both | 0.6 to 0.7 s | 0.4 to 0.5 s |

One tenant of a million chunks of 384 dimensions takes about 110 us a search, up to the candidates, and 171 bytes a chunk
with no text in memory: `python benchmarks/index_growth.py --dim 384 1000000`. Keyword and filtered searches cost in
proportion to the tenant.

The next table gives the serving process's CPU for one search at a time over HTTP. The tenant has a million chunks of the help-desk
workload, with 384 dimensions, on one shard. `python experiments/benchmarks/keywords.py` times such searches in the index alone.

| Search | CPU, ms |
| --- | --- |
| Three words; the same with a range of times | 0.3 to 0.6; 0.7 to 0.9 |
| A message of 50 to 150 words; the same with a subject; the same after 600 updates | 2.8 to 3.1; 0.9 to 1.0; 3.0 to 3.5 |
| A vector; the same with a status; the same with a range of times | 0.4 to 0.7; 1.0 to 1.3; 0.8 to 1.5 |
| A message and its vector; the same with a status | 4.0 to 4.5; 4.9 to 6.6 |

Real text, with queries of a few words and warm caches:

| 20,000 paragraphs of manual pages | recall@10 | rows scanned | scored in full |
| --- | --- | --- | --- |
| all-MiniLM-L6-v2 | 0.976 | 6,800 | 26 |
| e5-small-v2 | 0.982 | 15,500 | 46 |
