# A restore from an old plain copy kept erased text

Found by a tester (a model), with the script `restore_from_copy_keeps_erased_text`.

**How it showed.** With `encrypt=false`, a cluster was restored from a copy of the snapshots that was older than a complete
erasure. The text stayed in that copy, now the cluster's own archive, and in the files of new snapshots.

**Cause.** Only a purge zeroed rows that have no key.

**Fix.** A plain file with bytes in such a row counts as in need of mending: the scrub zeroes them, and no snapshot reuses
it. A restore scrubs every plain file that has such rows before it loads anything.

**Test.** `test_a_restore_from_an_old_copy_of_plain_files_zeroes_what_has_been_erased_since`.

**Cost.** A restore reads each key file once more, and each plain file that an erasure has touched.
