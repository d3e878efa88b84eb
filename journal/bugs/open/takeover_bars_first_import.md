# A sweep fixes the unit of a record's revisions, and the source's writes are dropped

**Found by** a tester (a model), with the scripts `takeover_bars_first_import` and `sweep_after_restore_bars_resent_write`.

**How it shows.** The source sends Unix seconds, and the table has the same time as `timestamptz`. A sweep meets a row whose record the cluster lacks, before
the first import or after a restore. Every write and deletion then gets a bare `stale`, and an import exits with 0. With microseconds in the source and seconds in the rows, a lost write that
a patch had followed is dropped too.

**Cause.** `as_recorded` in `shard/writes/row_times.py` leaves the row's time in microseconds if the record has no revision, and `events.apply` stamps the record with it.

**To try.** Convert the stamps that only registrations have made to the unit of the record's first real event.

**Test.** `test_a_sweep_does_not_fix_the_unit_of_the_sources_revisions`, which is expected to fail.
