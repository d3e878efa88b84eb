# A replayed deletion outranked the write that had undone it

**Found by** a tester (a model), with the script `replayed_expiry_outranks_later_write`.

**How it showed.** A give-up lost a deletion with no revision and the write after it. The source repeated an older event,
which was `stale`. A restore with the folders from before the give-up then had neither the record nor its artifacts.

**Cause.** The stale event gave the replayed marker a new version, so both the marker and its new fact seemed later than the
lost write. The reverse was wrong too: a new deletion with no revision gave it none, and the folders undid that deletion.

**Fix.** The marker's [`undone`](give_up_deletes_other_shards_artifacts.md) keeps the deletion's own version, by which its
facts and the sides of a restore are ordered. A new deletion takes a new version.

**Test.** `test_a_stale_event_does_not_put_the_deletion_after_the_write_that_folders_bring_back` and the next one.

**Cost.** None of its own.
