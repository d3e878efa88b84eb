# The keyword index

The layout of runs, the scoring and the counting of hidden rows have [changed since](keyword-columns.md).

## The problem

Postings and dictionaries are derived from people's text, so a purge must remove them, and a burst touches every tenant.
Every serving process has to read the index without a hop, and one record must be searchable as soon as it is added.
No library index lives in memory that other processes read, so none was built for comparison.

## The choice

Every add makes a small immutable *run*: a sorted array of 64-bit term hashes, and 4-byte postings that hold the document,
the term's count and the document's length. Four runs of one size are merged, until a run has 262,144 entries.

- There is no mutable tail, so search, purge and verification each know one structure.
- A purge is a merge of one run. The size limit bounds it: erasing 12 scattered records from a tenant of 2.4 million chunks
  took 77 to 87 ms, against 750 to 880 ms for a twentieth of its records.
- BM25's statistics are sums over runs, so they forget a row when its postings go.
- Subjects, meta fields and kinds are terms too. A filter becomes a bitmap that both scans test.
- Scoring goes term by term, and skips the postings of terms too common to matter (MaxScore).

Three Zipf words cost 18 to 29 us on the reference workload, and 260 to 290 us in the tenant of 2.4 million chunks, where
the search visits every run.

## What went wrong on the way

- Small runs were merged before their rows were switched live, and a merge drops hidden rows. Every fourth batch lost its
  words. The comparison with plain BM25 caught it.
- Tags were first posted for each chunk. A record with 4,096 chunks and thousands of meta fields would have made tens of
  millions of postings from a small request. They are now posted once, and the following chunks are marked as continuing.
- Rank fusion in Python cost 207 to 212 us a hybrid search, since 200 hits were copied out to keep 10. In the kernel it is 95
  to 140 us. The Python version remains for hits from several slices or from disk, and a test holds the two together.

## Scores counted blocked rows

Until the purge, a blocked person's words still lowered their weight for everybody, which tells a reader what she wrote.
Her replaced versions count too, and the index cannot tell those from anybody else's.

| Option | Why, or why not |
| --- | --- |
| Subtract her words when she is blocked | It tokenises her text while the acknowledgement waits, and old versions have no text left to read |
| A list of dead documents for each run | No row knows its run, so each tombstone would walk the whole part |
| Always count only live rows | Any slice with updates has hidden rows, and would always pay the cost below |
| **Count only live rows while an erasure awaits its purge** | Each row keeps its length, in bits that were spare, so the totals need no walk |

Only the last was built. CPU µs a search, best of seven, with Zipf words and one core of a busy machine:

| Chunks | Words | As usual | While an erasure waits |
| --- | --- | --- | --- |
| 4,000 | two rare | 3.2 | 3.5 |
| 4,000 | the three commonest, and one rare | 12 | 20 |
| 200,000 | two rare | 16 | 28 |
| 200,000 | the three commonest, and one rare | 210 | 590 |

Vector scores are cosines of two vectors, and needed nothing. Centroids still choose which lists are scanned until the purge.

## An open run for small adds

In the second engine ([vector-index.md](vector-index.md)) Python allocates. A run and a new root for every add then cost 2.6 blocks, and one
record alone took 242 us against the old engine's 80. So there is a mutable tail after all: rows are appended to an *open run* of up to 4,096
unsorted hashes, which a search reads whole. An add that fits takes no block, and changes two counts. With a cheaper check for upkeep, that gave 152 us against 89,
and later changes, such as one loop over the items in place of eight, brought it to 1.05 to 1.4 times. The purge sorts an open run first, so it still knows one structure.

- Scores are integers, so a sum does not depend on the order of its terms, and equal texts tie exactly. BM25 and the fusion now stand once,
  in C. A merge of several nodes' answers calls the same functions.
- A merge only joins runs. Leaving out hidden rows is a pass of its own, with no branch for each term.
- A posting has the count itself, up to 255, since 16 bits are enough for a document.
- The search waits for memory, not for arithmetic. Fetching each step of the dictionary's interpolation for all runs at once, and the rarest term's
  documents ahead, took it from 1.08 and 1.14 of the old engine to 1.05 and 1.11 on a smaller workload, which is within the noise.
