# The keyword index

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [keyword-index.md](../keyword-index.md) or rewrote there.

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
