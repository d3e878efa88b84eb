# Recall was measured on the queries that its rule was tuned on

**Found by.** A reader (a model) of the project's own record, with no script.

**The doubt.** The stated recall@10 went from 0.98 to about 0.975 with the new index, and may not hold on other data.

**Measured.** Five shapes of data were made up for this check, and run once with nothing tuned afterwards. Each had 30,000
vectors, 400 queries that were not stored, and default options.

| Data | Dimensions | recall@10 |
| --- | --- | --- |
| Clusters of very unequal size, with heavy tails | 96 | 0.984 |
| A curved surface of 12 dimensions | 256 | 0.987 |
| Sparse mixtures of 200 topics | 128 | 0.981 |
| A decaying spectrum | 384 | 0.989 |
| Random signs | 48 | 0.972 |

**Outcome.** The stated figure holds, within a sampling error of about 0.003, so nothing was changed. The cases where it did
not hold are [recall_alike_vectors](recall_alike_vectors.md), [recall_long_records](recall_long_records.md) and
[recall_past_memory](recall_past_memory.md).
