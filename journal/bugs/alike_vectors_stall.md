# A long search held its serving process

**Found by** a tester (a model), with the script `alike_vectors_stall`, and by reading (K30). The first came with
[a fix](recall_past_memory.md).

**How it showed.** With 45,000 alike vectors on disk, one search held the loop for 1.8 to 2.4 s. With eight such searchers,
another tenant's erasure took 3 to 4 s to be acknowledged. A query of 1,400 words held it for 200 ms in 30,000 long chunks.

**Cause.** Every search was one step. One that reached its bound on disk was taken for a failed one, and made again.

**Options.** A lower bound on disk makes sound answers `partial`. A limit on words would refuse a pasted ticket. Steps suit the
disk, but the kernel cannot stop in the midst of the postings unless it keeps its pin and its working memory.

**Fix.** On the loop a search is brief, or gives up. It then waits its tenant's turn for a thread, which has a second reader
and pin. It passes the gate when its turn comes, and begins again if a shard has closed or records have moved by its end.
The thread wipes its buffers after each search, and a purge of the caches waits for the tenant's search that is under way.

With eight such searchers of either kind, another tenant's erasure is now acknowledged within 0.1 s.

**Tests.** tests/simulation/reads/test_long_searches.py. The two that were expected to fail timed or counted one call of the index,
which is as long as ever. Their successors count what is done on the loop.

**Cost.** A long search is not cached, may wait behind another tenant's, and reads about 512 rows twice. A tenant's erasure
completes up to one such search later on each serving process.
