# A record that only a newer snapshot held was missed

Found by a tester (a model), with the script `older_restore_misses_newer_snapshot`. The simulation of commit 9481f4a had
found the same for a record that a restore left dead.

**How it showed.** The older of two snapshots was restored. A record in the newer had gained a person afterwards. That
person's erasure was `verified`, and the record stayed.

**Cause.** Only replicas were asked which records had gained a subject, and none had that record any more.

**Fix.** `snapshots/erase/reach.py` also asks the log for the subjects that were logged before the latest loss. Those can no longer
be retracted, and any restore heeds them, so this takes nothing that a restore would serve.

**Tests.** `test_a_record_that_only_a_newer_snapshot_has_goes_with_a_later_subject`,
`test_a_record_that_a_restore_left_dead_goes_from_the_snapshots_with_a_later_subject`.

**Cost.** An index by subject in each node's copy of the log, which is built at the first start.
