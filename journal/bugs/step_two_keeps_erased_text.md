# A new snapshot kept the erased text that an earlier release had left

**Found by** a tester (a model), with the script `step_two_keeps_erased_text`.

**How it showed.** Release 1d888f0 had left an erased person's artifact in a snapshot. The changelog's cure is to take a new
snapshot and delete the earlier ones. After that the text was still there.

**Cause.** A snapshot reuses a file of which half the rows are current, and a file goes only whole.

**Fix.** A key file now says which files this release wrote, and no others are reused. A number in the log would have done
too, but the mark also holds after a restore, with no further rule.

**Test.** `test_no_file_of_an_earlier_release_outlasts_that_releases_snapshots`.

**Cost.** The first snapshot after the upgrade writes everything.
