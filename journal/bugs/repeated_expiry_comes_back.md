# A restore undid an expiry that had been repeated with success

Found by two testers (models), with `repeated_expiry_comes_back` and `restore_undoes_repeated_expiry`.

**How it showed.** `efface expire` failed while the bundle was away, and its deletions took effect. The nodes restarted. Its repeat
matched nothing and succeeded. A restore served all the records again.

**Cause.** Unsaved facts were only in the primary's memory. Its successor saved one only if a write named the record, and reads
already left it out.

**Fix.** A new primary saves the facts of all deletions since the last term in which that was done, which the binder names.
The first subjects of a new record that was never acknowledged still get their fact only when it is written again.

**Test.** `test_the_next_primary_saves_a_deletion_that_reads_show_and_nobody_repeats`.

**Cost.** Most deletions are saved twice. Each term begins with a pass, in the background, over the keys of the tenants that changed.
