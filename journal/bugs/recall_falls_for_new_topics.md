# Recall fell to 0.73 for vectors unlike a tenant's earlier ones

**Found by.** A tester (a model), with the script `recall_falls_for_new_topics`, and in two leads.

**How it showed.** A tenant with tight clusters gained vectors that cluster badly, and searches like those missed a quarter of
their neighbours for good. A query opposite to all vectors had a recall of 0.3 to 0.9.

**Cause.** One constant was fitted to the mean recall of all rehearsed queries, so the easy ones left all misses to the rest.
A rare kind could also grow many times over before the next calibration. And centroids lie across the axis, so they say
nothing of which rows lie least along it.

**Fix.** The rows that fit the centroids worst are rehearsed in greater number. The queries lowest in each of three traits are
judged by themselves, and if they fall short, the rule gets a band with a constant for such queries alone. A part is calibrated
again when its lists change unevenly. A query that points against the axis scans every list.

**What failed.** Lowering the one constant made ordinary clusters scan up to 2.5 times as many rows. Bands by the best centroid
alone left vectors of a narrow subspace at 0.92. A band for the harder half of all queries cost more than it gained.

**Test.** `tests/index/test_mixtures.py`, which also bounds the rows scanned, for the reference workload too.

**Cost.** Means of three seeds, before and after:

| Queries like | Recall@10 | Rows scanned |
| --- | --- | --- |
| 8,000 unclustered vectors, after 10,000 in tight clusters | 0.73, 0.96 | 4,200, 11,600 |
| The tight clusters of that tenant | 1.00, 1.00 | 350, 1,800 |
| 6,000 in small new topics | 0.73, 0.97 | 1,700, 9,800 |
| 6,000 unclustered ones, with the other 14,000 hidden | 0.90, 0.96 | 7,800, 10,200 |
| 200,000 in loose clusters of one kind, whose hardest queries had 0.89 | 0.98, 0.99 | 1,800, 3,400 |
| The largest tenant of the reference workload at 900,000 chunks, in 64 dimensions | 0.979, 0.979 | 7,400, 7,300 |
| The same in 384 dimensions | 0.978, 0.974 | 5,200, 5,100 |

A calibration rehearses a quarter more queries, and comes more often while a tenant's topics change. The stored rule keeps its
format and has no bands, so until a start has ended, every search goes as far as the farthest band.

**Left.** Forty topics of a dozen rows each, among 16,000 in loose clusters, get 0.90 to 0.96. No trait tells them from the rest.
