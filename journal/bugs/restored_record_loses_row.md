# The purger deleted the new row of an undeleted record

Found by a tester (a model), with the script `restored_record_loses_row`.

**How it showed.** A record was deleted at revision 4 and published again with none. Its new row had revision 3, and the
next check deleted it. So did a restore that went back to the deletion.

**Cause.** The [remembered deletion](deleted_revision_is_shown_again.md) outlasted a write that comes after it by the
order of events.

**Fix.** A write with no revision marks the deletion as undone. After a restore, [the row's key](../lives-of-rows.md)
shows that it is of a later life than the marker, so it is kept.

**Test.** `test_a_published_row_stays_though_its_record_was_once_deleted_at_a_higher_revision`.

**Cost.** The older rows of such a record are hidden, and not deleted.
