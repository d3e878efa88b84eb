# A cluster that was restored without a place believed that it had been replaced

Found by a tester (a model), with `restored_cluster_obeys_its_own_claim`.

**How it showed.** Moves failed, a new archive could not be begun, and all nodes stopped when the bundle was away for 30
s.

**Cause.** The restore claims the lost cluster's marker, and also lists it as abandoned. A claim of any abandoned marker
stopped a cluster.

**Fix.** A cluster heeds only the claims of markers that it has had itself (`Snapshots.own_markers`).

**Tests.** `tests/simulation/restores/test_restored_places.py`.

**Cost.** One more field in a checkpoint. In an earlier release's checkpoint of a restored cluster, all abandoned
markers count as inherited.
