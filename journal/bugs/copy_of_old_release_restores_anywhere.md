# A copy of an earlier release's bundle passed at any similar path

**Found by** a tester (a model), with the script `copy_of_old_release_restores_anywhere`.

**How it showed.** A backup of a 0.2.0 cluster's folder had its bundle at `backup/recovery/bundle`. The restore asked for no word, and served a person who had been erased since.

**Cause.** That release logged only a relative `bundle_path`, so only the path's end was compared.

**Fix.** A tail that was born after it was modified is a copy, and so is a folder that was born after the log's last entry. [Neither needs a new field](../restore-on-trust.md).

**Test.** `test_a_copy_whose_path_ends_alike_is_no_original`.

**Cost.** Such copies need `--trust-backup`.
