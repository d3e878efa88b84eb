# A life that a restore had lost was given out again

Found by a tester (a model), with the script `restore_reuses_a_life`.

**How it showed.** A restore lost a revival. The record was deleted and written again, which gave the same life, so the
gate showed the deleted rows. With `--replay`, a repeat of the deletion before that life made a sweep delete them.

**Cause.** Only revivals were counted, and a repeat of a deletion counted as a new one.

**Fix.** A later deletion of a marker raises its life. One with no revision counts as later if it is the first since a
loss. No deletion condemns a row whose key is of a later life than the record's.

**Test.** `test_a_lost_lifes_row_outlasts_a_repeat_of_the_deletion_before_it_and_no_later_one`.

A row may have its keys in any order, so the purger tries each key of a later life before it deletes for a deletion.

**Cost.** To repeat a deletion no longer removes the rows that were published after it. That takes a higher revision, or
none.
A repeat with no revision looks like a new deletion, so its lost life's rows [may stay hidden](repeated_deletion_takes_lost_rows.md).
