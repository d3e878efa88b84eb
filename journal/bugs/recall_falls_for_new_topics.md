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

## Rare kinds

That fix left tiny new topics, and a small third kind beside tight clusters and unclustered vectors, under 0.95.

**Causes.** The rule stops sooner for a query that has found near rows. But a new topic's rows are near each other and scattered over
many lists. A third kind lies between the other two in every trait, where no band looks. And a kind of under a thirty-second of the
rows brought no calibration, or had only a few rehearsed queries in it.

**Fix.**

- The constant falls for a query whose rows are unusually much nearer than its best centroid (`least_lead`). That needs no rehearsal of the new kind.
- Each rehearsed query is also judged with those near it in both cosines, and a group that falls short gets a `Spot` with its own constant.
- At least 448 queries are rehearsed, where it was 192. With one chunk a record, an uneven change of 1 row in 128 brings a calibration.

**What failed.**

| Option | Result |
| --- | --- |
| Four times the queries, and finer bands | The third kind stayed at 0.94. |
| Spots of the 10, 24 or 64 nearest queries | They arise by chance among ordinary ones. The reference workload scanned 12 to 47% more. |
| Spots that reach half as far again as they were judged, or only those with harder queries below them | They spill over ordinary queries, and it scanned up to twice as many rows, or more. |
| 1 row in 128 for all tenants | A record's chunks land together, so the reference workload took over twice as long to index. |
| `least_lead` at a twentieth of the queries | 6 runs in 180 stayed under 0.95. |
| The same at a fifth | None did, but the reference workload passed its test's bound on rows. An eighth was chosen. |
| 512 queries | It passed that bound too, by 0.4%. The size of the sample alone moves the rows by 8% either way, so 448 is no better in general. |

**Result and cost.** Before, over 30 seeds, and after, over 60. The settings were chosen on the first 30.

| Queries like | Lowest recall@10 | Mean | Rows scanned |
| --- | --- | --- | --- |
| 500 in 40 topics, after 16,000 in loose clusters | 0.908, 0.966 | 0.96, 0.98 | 4,800, 10,300 |
| 200 in 16 topics | 0.909, 0.946 | 0.94, 0.99 | 3,600, 11,900 |
| 500 in 25 topics, after still looser clusters | 0.926, 0.998 | 0.95, 1.00 | 4,500, 16,100 |
| 700 of a third kind in 20 dimensions, after 13,000 | 0.835, 0.952 | 0.91, 0.98 | 4,400, 7,600 |
| 300 of those | 0.873, 0.951 | 0.92, 0.97 | 6,300, 8,400 |
| 700 in 32 dimensions | 0.865, 0.951 | 0.90, 0.97 | 5,900, 8,500 |

Queries like those tenants' clusters scan 5 to 33% more rows. The largest tenant of the reference workload at 900,000 chunks scans
8,260 rows, where it was 8,040. Seven tenants at 150,000 chunks scan from 31% fewer to 12% more, with a recall of 0.963 or more.
Indexing those small ones took up to 43% more processor time, in one run each on a busy machine.

**Left.** One run in 360 stayed under 0.95. The stored rule has no `least_lead`, so new topics do without it until a start has ended.
A tenant with four or more chunks a record is calibrated no sooner than before.

One bound in `test_mixtures.py` rose with that fix, from 15,000 to 18,000 rows. The case now scans about 17,100, and three seeds of eight fell under 0.95 with fewer.
