# `expire` deleted tickets of up to a day after its bound

**Found by.** A tester (a model), with the script `expire_deletes_past_the_hour`.

**How it showed.** Stored times had a space, as databases write them, and the bound had a `T`.

**Cause.** Ranges compared letters, and a space sorts before `T`.

**Fix.** That of [times_sort_wrongly_within_a_second](times_sort_wrongly_within_a_second.md).

**Test.** `test_times_are_compared_as_times_however_they_are_spelled` in `tests/index/test_filters.py`, and
`test_a_filter_with_one_reading_deletes_by_it` in `tests/cli/test_expiring.py`.

**Cost.** As there.
