# Keyword scores were wrong while a tenant was spread

**Found by.** Two testers (models), with the scripts `spread_skews_scores` and `scores_wrong_during_spread`.

**How it showed.** With no fault and no write, a third of the replies had other scores, and an eighth another top ten.

**Cause.** The moving range is in the index of both shards. Hits were made unique, but BM25's statistics counted both
copies.

**Fix.** A search of words leaves out the guests of the shard that does not own the range, from its hits and its statistics.
It clears their bytes in its own copy of the live rows, and counts what is left. All nodes of one search already agree on
the owner. A target's store now marks the start of a move as a source's marks the flip, so a serving process that has not
heard of the move does not answer. Hiding the guests in the index itself was not chosen: no replica could show them at the
very moment of the flip.

**Test.** `test_a_move_changes_no_score` in `tests/simulation/reads/test_spread_search.py`.

**Cost.** While a range moves, a search of words reads the row table of the shard with the guests, 32 bytes a chunk, and is
not batched. The kernel's requests have changed, so a kernel that was built from other sources is now refused at import.

With 200,000 chunks on that shard, a search of three words took 0.4 to 0.5 ms, against 0.02 to 0.04 ms at rest.
