# Lineage in 12 bytes a chunk

Figures are from `python -m experiments.lineage_rivals`, in CPU time on a busy 32-core virtual machine. The shape: records
of 4 chunks, each in four summaries of 200 records, under a second level over 20 summaries each, flattened. That is 8
links a record, or 2 a chunk. Summaries are scattered at random, the worst case, unless they are said to be runs.

## The stored form

| Encoding | Bytes a chunk: 130,000 records | 4 million | 4 million, in runs | us to encode / decode 200 of 4 million | 4,000 |
| --- | --- | --- | --- | --- | --- |
| **gaps at one width, with exceptions** | 3.08 | 4.37 | 0.32 | 18 / 9 | 36 / 15 |
| varint gaps | 2.86 | 4.33 | 2.02 | 48 / 25 | 539 / 100 |
| Elias-Fano | 2.35 | 3.59 | 0.57 | 18 / 18 | 168 / 79 |
| roaring | 4.19 | 6.58 | 0.14 | 30 / 21 | 194 / 25 |

Elias-Fano is 0.8 bytes smaller, but decodes two to five times slower, and verification decodes every summary after each
purge. It also needs a separate list for each term, because numbers jump by 2^32 between terms.

The winner took 131 us to encode 4,000 numbers until it stopped sorting input that was already sorted. The varint and
Elias-Fano figures still include that sort, and the roaring figure includes a conversion to a Python list.

## The reverse index

| Structure | Bytes a chunk: 130,000 records | 4 million | us to look up 12 numbers: 130,000 | 4 million | Load 4 million |
| --- | --- | --- | --- | --- | --- |
| **pages of 16-bit tags** | 5.08 | 5.64 | 115 | 152 | 15 s |
| a roaring bitmap for each artifact, all asked | 6.56 | 42.1 | 3,541 | 482,000 | 4 s |
| one roaring bitmap of (number, artifact) | 26.3 | 48.5 | 55 | 113 | 37 s |

Roaring pays for a container for each 65,536 values, and these sets put only a few members in each.

The pages keep new links in an unsorted tail and leave removed ones in place, each until they reach an eighth. A change
then refolds at most three pages. Replacing a summary took 0.1 to 0.2 ms on average, 3.6 ms at p99.9 and 5.6 ms at worst;
one run under heavy outside load showed 27 ms. Folding more often would be smaller, and slower to load.

## The total

Bytes a chunk, with a record's number counted as 8 bytes. The range runs from freshly loaded to every summary replaced.

| Records | On disk: sets and numbers | In memory: index and numbers | In memory, if the sets are held there too |
| --- | --- | --- | --- |
| 130 | 2.3 | 8.9 to 9.4 | 9.2 to 9.7 |
| 5,000 | 4.0 | 7.3 to 7.5 | 9.3 to 9.4 |
| 130,000 | 5.1 | 7.1 to 8.0 | 10.2 to 11.1 |
| 4 million | 6.4 | 7.6 to 8.0 | 12.0 to 12.4 |

The index does not need the sets, so the last figure, which misses the target, applies only to a caller that keeps them.
A record's subject digest, which search filters need as well, adds 4 bytes a chunk on disk. [catalog.md](catalog.md) has how
numbers and subjects are held in memory, and [docs/scaling.md](../docs/scaling.md#lineage) the total with all counted.

Since those tables, a tenant with up to 256 artifacts has one-byte tags. That took the reference workload from 10.6 to 9.7
bytes a chunk in memory.
