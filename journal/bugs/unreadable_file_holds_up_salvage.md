# One unreadable file held up an abandoning move

**Found by** a reviewer (a model), in the code.

**How it showed.** `snapshot move --abandon` tried the same file until every snapshot was deleted. A target that was too small kept what had been copied.

**Cause.** The copy could not tell a bad file from a place that was away, and nothing cleared its target.

**Fix.** A file that fails for 30 s, while its place's marker can be read, is passed over. Only the archive's keys could tell which snapshots need it, so all
count as damaged, and a new one begins. An unfinished copy is deleted once the snapshots are, or once they have gone to another place.

**Test.** `test_a_file_that_stays_unreadable_is_passed_over_and_replaced`, and `test_a_copy_that_is_given_up_is_cleared_from_a_target_that_is_too_small`.

**Cost.** Erasures wait 30 s longer for each eight such files.
