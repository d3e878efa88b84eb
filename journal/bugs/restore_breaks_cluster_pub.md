# A restored cluster.pub rejected earlier certificates

Found by a tester (a model), with the script `restore_breaks_cluster_pub`.

**How it showed.** After `rotate-keys` and a restore, `efface verify` called a certificate from before the rotation NOT
VALID under the new folder's cluster.pub.

**Cause.** The restore wrote the earlier keys without the heads for which they count, and without the number of
signatures.

**Fix.** If the key was ever changed, or a node was ever endorsed to sign alone in what is now three or more, the
restore replays the ledger and writes the charter that `rotate-keys` would.

**Tests.** `test_a_drill_speaks_for_nobody_and_a_restore_revives_no_token`.

**Cost.** Such a restore replays the log once more.
