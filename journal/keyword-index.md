# The keyword index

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

## Against Tantivy

`benchmarks/peers/tantivy_words.py`: a million chunks of about 30 words, with no stop list, and the best ten. CPU in ms, the median of three
turns on one core. Tantivy is called through its Python binding, which may not skip blocks, and only ranks. All our hits were among its own, to 3% of the score.

| Query | Ours | While an erasure waits | Tantivy |
| --- | --- | --- | --- |
| 1 word | 0.38 | 0.57 | 0.61 |
| 3 words | 0.44 | 0.89 | 1.83 |
| 10 words | 1.0 | 2.3 | 3.6 |
| 3 of the 100 commonest | 1.3 | 2.7 | 4.7 |
| 200 words | 14.8 | 18.1 | 16.8 |

A term's bound is still the most that any count could give, so a query of common words reads all their postings.

## Counting live rows

It takes two loads for each posting, of its document and then of that row's byte, and most miss the cache. Fetching the documents of 32
runs ahead took a reference search from 45 us to 27. Fetching the bytes too took one of ten million chunks from 4.1 ms to 2.8, and did nothing for the reference
workload. With no erasure waiting that search takes 0.9 ms.

A bitmap of dead documents for each run would remove both loads. It was not built: hiding would need each row's run, which costs memory
for every chunk, and time before every erasure is acknowledged, whether or not anybody searches by words.

## Long queries go in steps

A pasted ticket held its serving process for 150 ms. Now a search in a batch has a budget of postings. One that runs out starts again as heavy
work, in steps of a million postings. The longest step in the runs above was 6.4 ms.

| Between steps | Why, or why not |
| --- | --- |
| Hold a second pin | Every purge of the tenant would revoke it, so a long search could starve in a burst |
| Search some runs as if they were another node | Each would rank by its own counts, and start with no threshold |
| **Hold nothing, and remember which runs are done** | A run has a serial, which it keeps when it is purged. A merged run is new, and is done again |

Only the last was built. What is kept is ranks and row numbers, and no content. The last step looks at the open runs, and checks that each
row is still live and the same item's. If one is not, the matching starts again, twice at most. The vector of a hybrid search is one step, however large the tenant.

`benchmarks/neighbours.py pasted` has six callers send 200 words to a million chunks, with three nodes on three busy cores. A neighbour's longest
search took 30 ms, and its longest erasure 60. Of the six's searches 329 were answered and 826 refused at once.
An earlier run refused the neighbour too, seven times: searches that are under way may take three times the queue's room, and all of that counted against
others. Towards others, a tenant now counts for at most half of the room.
