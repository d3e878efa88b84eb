# A spread with a change of language held writes for 15 s

- **Found by** a tester (a model), on real nodes.
- **How it showed.** With 40,000 records of one chunk on three crowded nodes, a write waited 14 s, and 8 s for the spread alone.
- **Cause.** A range had 16,000 chunks, however long those took to move. Short records take longer for each chunk, and so do words that a process stems for the first time.
- **Tried first.** Beginning no move until the shard had renewed its words. A write still waited 12.5 s, and the spread took 31 s in place of 17.
- **Fix.** The first range has 2,000 chunks. Each later one has as many as the last one's pace would move in a second, from 2,000 to 16,000.
  The longest waits were then 3.4 s, and 1.3 s for the spread alone, in one run each.
- **Test.** `test_ranges_stay_small_if_their_records_are_slow_to_move` in `tests/simulation/reads/test_languages.py`.
- **Cost.** A slow spread has more ranges and rests. Those two took 38 and 17 s in place of 17 and 11, though the machine was then far more crowded.
