# Numbers as ids in a row's sources were a fault

Found by a model that read the code.

**How it showed.** The tenant's erasures waited, though a column of numbers works.

**Cause.** Only the fields `record` and `subjects` were read as digits.

**Fix.** `sources` is read so too.

**Test.** `test_whole_numbers_among_a_rows_sources_count_as_their_digits`.

**Cost.** None.
