# The index for large tenants

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [vector-index.md](../vector-index.md) or rewrote there.

## Near the roofline

A search at 64 dimensions reads about 3,100 lines of memory. A test that only streams scattered blocks took 4 ns a line on this
machine while it was busy, and 8 for single lines. So the floor is about 12.5 us, and the scan takes 13. The rest is selection, rescoring and
2 us of Python (native-loops.md).

Before and after, sharing one core of a machine with a load of 35 to 50, in batches of 30. Three runs each, in us:

| | 4 million x 64 | 2 million x 384 |
| --- | --- | --- |
| vector | 23.3 to 26.3 → 22.0 to 25.3 | 22.0 to 26.4 → 21.1 to 23.6 |
| keyword | 21.1 to 23.2 → 18.4 to 21.5 | 11.4 to 13.1 → 10.8 to 12.7 |
| the same while an erasure waits | 44 to 48 → 25 to 32 | 20 to 22 → 13 to 14 |
| hybrid | 64 to 72 → 58 to 67 | 48 to 51 → 45 to 48 |
| the same while an erasure waits | 65 to 101 → 63 to 78 | 79 to 86 → 67 to 72 |

**The aim at 64 dimensions was 20 us, and was missed.** A plain vector search gained only about 5%. A search by subject lists the subject's rows with no
byte for every row, and goes in the batch: 19 and 22 us, where it took 40 and 32, and 18 and 16 at e2178d0 (one run each, on different cores).

faiss with an index for each tenant (`benchmarks/peers/faiss_index.py --dim 384`) took 102 us at a recall of 0.957 and 0.951. Ours took 23 to 26
right after it, on the same core.

Fewer bytes were sought in these ways, the last three by replaying saved searches in numpy:

| Tried | Outcome |
| --- | --- |
| Centroids with the rows' own 2 bits | Kept. Half their bytes and one layout, for up to a tenth more rows on MiniLM and the same on the reference data |
| Fine vectors of 8 bits above 192 dimensions | Kept. 860 bytes a chunk for 1,250. Scores are within about 0.001 |
| A lower target | 0.01 less saves 19% of the rows at 64 dimensions, and 11% at 384. But at 0.966, MiniLM cut to 128 dimensions got 0.958, so it is 0.97, for 0.972 |
| Seven shapes of the rule | All within 5% of the same rows on the reference data at 64 dimensions, and 9% at 384 |
| A steeper rule for queries far from every centroid | No better for short queries than a higher target, and dearer |
| Ranking lists by their spread or size too | Within about 3% on the larger tenants, either way |

### Held-out text

The rule's shape had been chosen on docstrings. These are paragraphs of manual pages, with 1,000 pages' title lines as queries
(`experiments/sentence_vectors.py`). Recall@10 at five sizes from 2,500 chunks up:

| | Lowest | Highest | At the largest |
| --- | --- | --- | --- |
| all-MiniLM-L6-v2, to 40,000 | 0.968 | 0.975 | 0.975, with 31% of the rows scanned |
| e5-small-v2, to 20,000 | 0.976 | 0.981 | 0.981, with all scanned |
| MiniLM cut to its 128 main axes, on which the target was then set | 0.964 | 0.977 | 0.967 |

Among 40 small tenants of the reference data the mean is 0.976 at both widths, and the worst 0.958 and 0.956. A rehearsal of 192 queries is
that uncertain. Twice as many lifted the worst to 0.961, with a slightly higher target, for a quarter more upkeep. That was not taken.

### One tenant on many shards

Each shard has its own lists, and one threshold runs through them all. A tenant on one shard shows what one set of lists
for a node would cost. 384 dimensions, us a search, two runs on a busy machine (`benchmarks/index_shards.py` measures the same):

| | 1 million, 24 shards | On one | 10 million, 24 shards | On one |
| --- | --- | --- | --- | --- |
| vector | 300 | 135 | 2,060 to 2,180 | 750 to 950 |
| rows scanned; recall | 31,000; 0.983 | 18,000; 0.977 | 185,000; 0.966 | 83,000; 0.971 |
| words | 190 | 90 to 120 | 850 to 990 | 1,050 |
| both | 620 to 840 | 210 to 270 | 3,460 to 3,730 | 1,830 |
| both, while an erasure waits | 670 to 720 | 290 | 6,300 to 7,000 | 5,250 |

The last row was taken before the counting of live rows gained about 1.3 ms at ten million (keyword-index.md).

With a third of the searches hybrid and an erasure waiting, the index takes about 0.43 ms at a million and 3.2 at ten million. The limits were 0.7, and three times that.
**One set of lists would save a little over half of a vector search, and was not built.** Shards belong to different store
processes, and move, purge and sign on their own. It would not make the growth threefold either: on one shard a vector search grows six times.
