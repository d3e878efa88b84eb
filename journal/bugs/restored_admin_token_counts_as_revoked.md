# A restored cluster took its own admin token for revoked

**Found by** a tester (a model), with `restored_admin_token_counts_as_revoked.py`.

**How it showed.** After a rotation and a restore, the new admin token got 401 whenever there was no majority. Its leases of jobs counted as revoked too.

**Cause.** The new token has the founding one's id, which is in the list of revoked ids.

**Fix.** An id counts as revoked only while no token has it.

**Test.** `test_a_restored_clusters_admin_token_works_though_its_id_was_revoked_in_an_earlier_rotation`

**Cost.** None.
