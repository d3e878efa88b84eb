# Measuring the peers

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [peers.md](../peers.md) or rewrote there.

## Side by side

Figures from different machines kept misleading us, so `benchmarks/peers/compare.py` runs the peers right after efface. It also
tries Qdrant with 8-bit vectors, and faiss. Searches a CPU-second on one idle machine, with efface at `9d3a557`:

| Dimensions, efface's rate | efface | Qdrant | Qdrant, 8-bit | faiss | Over the better Qdrant |
| --- | --- | --- | --- | --- | --- |
| 64, while both sizes were being built | | 3,653 | 4,643 | 4,198 | |
| 64, 60,000 | 4,840, not valid | 4,489 | 4,915 | 4,597 | 0.98 |
| 384, 45,000 | 4,347, not valid | 4,362 | 5,687 | 10,342 | 0.76 |
| 384, 30,000 | 3,926 | 4,868 | 6,388 | 11,472 | 0.61 |

The peers did the same work in the last two rows, so the 11 to 12% between them is the machine's noise. With 8-bit vectors
Qdrant gains 9% at 64 dimensions and 30% at 384. So the ratios that we gave for the second release, 1.2 and 1.0, were against
a Qdrant that was not at its best. That release was 4.3 and 2.2 times pgvector, 10 times PostgreSQL's full text and 7.8 times its
hybrid search, across two machines.
