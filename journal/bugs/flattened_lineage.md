# Long chains are dear on disk

Found by a tester (a model). It is what the scripts `chain_memory` and `cited_rollup` do not judge.
[The memory and the 503](inherited_lineage.md) are fixed.

**Disk.** Each artifact stores all its sources: a bit each if they are dense, and up to about two bytes if not. A chain of
1,000 links of 200 consecutive records takes 12 MB. If each link's records are scattered over the tenant, links share no
blocks either, and memory is a bit for each link and record. The cure is [a new stored form](../lineage-depth.md).
We first judged that too large a risk to erasure for what it saves, and have built it since.

**Tried.** Smaller encodings of the same flattened sets, which would leave hiding as it is. Megabytes for that chain, from every
tenth link:

| The links' records | Now | As runs | Deflated |
| --- | --- | --- | --- |
| Consecutive | 12.5 | 0.01 | 0.09 |
| Consecutive, with 1% gone | 20.6 | 2.6 | 2.4 |
| Scattered | 91 | 58 | 28 |

The tests' records are consecutive, so either might pass them. But with any holes both still grow by the square, and neither
saves memory, so we took no new stored form for it.

**Tests:** `tests/simulation/lineage/test_inherited_lineage.py`.
