# A failed move left plain files that the cluster took for sealed

Found by a tester (a model), with the script `encrypted_restore_moves_plain_files`.

**How it showed.** A plain cluster was restored with `encrypt=true`, and a move failed on a full disk. Later erasures
were `verified`, and their text stayed in that place.

**Cause.** The move went by the cluster's setting, and not by each file's. What it copies in `copying` is not cleared
after a failure.

**Fix.** In a restored cluster, `copying` takes only files that the keys show to be sealed. If any is plain, the new
place must keep no versions, and the place that is left must be cleared before erasures complete.

**Tests.** `test_a_failed_move_leaves_none_of_the_plain_files_that_an_encrypting_cluster_has_inherited`.

**Cost.** A move in a restored cluster reads the key files twice more.
