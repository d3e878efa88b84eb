# A resumed sweep skipped a row that came behind it

Found by a tester (a model), with the script `resumed_sweep_skips_new_row`.

**How it showed.** A row written behind an interrupted sweep's place outlived its person's certificate.

**Cause.** Tasks left rows without keys to the sweep, which did not go back.

**Fix.** Every read begins at the start, after its tasks have arrived.

**Test.** `test_a_sweep_that_was_cut_short_reads_the_rows_that_came_behind_it`.

**Cost.** An interrupted sweep reads its first rows again.
