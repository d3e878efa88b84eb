# The console counted a cut list of near ids as whole

**Found by** a tester (a model), by hand.

**How it showed.** It said that 1,000 ids would stay, where 1,499 would.

**Cause.** It counted the list, which a preview cuts at 1,000 for each target.

**Fix.** It says "At least" when a list is cut. The targets' counts cannot be added, since they may share ids.

**Test.** `test_a_list_of_near_ids_that_is_cut_is_not_counted_as_whole`.

**Cost.** Nothing.
