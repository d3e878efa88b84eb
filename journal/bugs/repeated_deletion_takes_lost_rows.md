# After a loss, a repeated deletion with no revision took living rows

Found by a tester (a model), in [the fix for reused lives](restore_reuses_a_life.md).

**How it showed.** A restore lost a revival, and the source sent the deletion and the write again. A sweep between the two
deleted the rows of the lost life. Without one they stayed hidden, even if the write had their revision.

**Cause.** The first deletion with no revision after a loss counted as a new one for every purpose, though it may be a repeat.

**Fix.** The record keeps that life as its `lost_life`. No deletion without a revision condemns a row with that key, however
many follow. The row is shown again once the record is written at the row's own revision. If the write has none either,
[it has to stay hidden](../limits.md#a-lost-deletion-is-repeated-with-no-revision).

**Test.** `test_no_sweep_deletes_a_lost_lifes_row_while_its_events_are_repeated_without_revisions`,
`test_a_lost_lifes_row_is_shown_again_if_the_write_after_a_deletion_has_its_revision`.

**Cost.** If the deletion was new, its rows stay in the store, hidden and named in the purger's log. Erasures still take them.
A record remembers only its last loss's life.
