# Hybrid scores counted deep ranks wrongly

**Found by** a reader (a model) of the project's own record (K18), which said "now and then off by one".

**How it showed.** We gave the 40th nearest row a word of its own, and checked its fused score, in 100 queries on each kind
of data.

| Data | Right before | After | us before | After |
| --- | --- | --- | --- | --- |
| clusters | 54 | 100 | 73 | 89 |
| uniform | 35 | 100 | 79 | 140 |
| products | 93 | 99 | 60 | 85 |
| wide | 98 | 100 | 75 | 104 |
| curved | 55 | 100 | 181 | 250 |
| cone | 93 | 94 | 615 | 1,093 |

**Cause.** The scan stopped once the top `k` were safe, but the fusion ranks `candidates` rows. Rows in lists that it never
visited moved all later ranks up. The record blamed the codes' error, and so did we at first.

**Fix.** The scan's stopping rule and effort go by the depth that is ranked. What stays wrong is as in a vector search for as
many hits (95 of 100 on the cone).

**Test.** `test_a_hybrid_score_counts_a_deep_rank_of_the_vector_rightly`.

**Cost.** See the table: one run, on a busy machine.
