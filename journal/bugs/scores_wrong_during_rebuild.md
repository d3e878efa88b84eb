# Keyword scores were wrong while rows were replaced

**Found by.** A tester (a model), with the script `scores_wrong_during_rebuild`.

**How it showed.** About one filtered search in 9,000 was off by up to 2% during a rebuild, and one in 1,300 while a client
sent the same records again.

**Cause.** A filtered search chose its hits from a copy of the live rows, but took its statistics from the index, which a
replacement had half changed. Reading the code showed two more gaps, for any search. The totals were published after the
swap had ended. And in a slice with no hidden rows, new postings counted before the swap began.

**Fix.** A search that works on a copy takes its statistics from that copy too. The totals are published inside the swap.
Before the first replacement's rows are added, the writer tells searches to count only live rows, and those under way start
again.

**Test.** `test_a_replacement_by_equal_rows_changes_no_score` and `test_rows_that_are_not_yet_shown_count_for_no_score` in
`tests/index/test_replacing.py`.

**Cost.** A filtered search of words always counts its words' rows one by one, as it did only between an update and the next
purge.

With 200,000 chunks, such a search took 101 to 166 us, against 92 to 141 us before. The machine was too busy to tell more.
