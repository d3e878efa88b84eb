# Pages by a cursor

**Problem.** Pages by `offset` assume one ranking. A write or an erasure shifts it, a deeper scan finds other vectors, and each
replica has lists of its own. Sending every hybrid search to [the same replicas](bugs/hybrid_pages_out_of_step.md) mended only the
last of these, and only until a replica changed. It also cost two hybrid searches in three a hop and the result cache.

| Option | Why not |
| --- | --- |
| The cursor holds the last score | BM25 and fused scores change with every write, and a vector that one page missed would be lost for good |
| A node keeps the ranking | It would be a copy that erasures must reach, and would die with its node |
| An exact ranking | [It was tried](limits.md#the-pages-of-a-hybrid-search-overlap-across-a-change-of-replica), and writes still shift it |
| The index leaves the served rows out | It spares copying their text, but every path of a search would have to know of cursors: batches, the cache, the disk and other nodes |
| Every reply has a cursor | Each search would pay for digests and a seal, and no reply could be sent straight from the index's buffer |
| The cursor lists the served hits, and only a `paged` search gets one | Chosen |

**Decision.** `server/search_pages.py` asks for as many more hits as have been served, and cuts the page out of the reply. So the
gate, the cache and the merge of a spread tenant are untouched, and a search that is not paged pays for one test of a flag.

- A hit is named by its record and chunk, or by its record alone if the search is collapsed. An edit therefore does not bring it back.
- Each name is eight bytes of a digest under the audit key and the search, and the whole is sealed. A holder could test a guess at a
  record only by storing one of that id and seeing it left out, and an erased record's id cannot be stored again.
  An artifact's id can, so a holder who knows the whole search and may write can test a guess at the id of an erased artifact that was served.
- The cursor is tied to its search, since another search would silently lose the hits that the two share. The price is that
  a holder who may also search the tenant can test a guess at the whole search, as with the cursor of a scan by subject.

**Wrong guesses.** The search's digest first covered the vector after scaling, which two processors may round differently. It then
covered the vector as it was sent, and the simulation refused its own cursors: a client sends numbers over HTTP, and float32 on a
stream. It now covers the float32 values before scaling.

**Cost.** Beside its search, a page of ten hits of 600 bytes takes 33 µs if it is the first, 0.23 ms as the tenth, and 2.6 ms as the 99th.

**Left.** Pages by `offset` are as they were. A hybrid search is pinned only if it gives `offset`. At first `candidates` pinned it too, since 0.3.0's manual
let a first page give only that. But most callers who set `candidates` never page, and each paid a hop for it.
