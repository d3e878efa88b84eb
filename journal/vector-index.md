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
- **Lists are appended to**, with one set of centroids for up to a million rows. Tiers of immutable segments were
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
  doubled the training cost. At 384, 1.2 and 2 gave 31 us both. We use 3 up to 128 dimensions and 2 above.

## What it costs elsewhere

Adding a record of four chunks takes 15 us and its share of training 11 us, at 64 dimensions. The aim was 10 us in all. In
the profile the largest single item is the first touch of fresh memory in a virtual machine, about 6 us a record.
