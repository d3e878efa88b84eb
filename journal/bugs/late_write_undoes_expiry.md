# Late write undoes expiry

**Found by.** A tester (a model), with the script `late_write_undoes_expiry`.

**How it showed.** A late write undid an expiry.

**Cause.** A patch with no field left no stamp for the expiry to follow.

**Fix.** Subjects' stamps and the revision count too.

**Test.** `test_an_expiry_comes_after_a_patch_that_set_no_field`.

**Cost.** None.
