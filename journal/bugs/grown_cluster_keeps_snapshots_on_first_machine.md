# A grown cluster kept its snapshots on the first machine

Found by a tester (a model), with the script `grown_cluster_keeps_snapshots_on_first_machine`.

**How it showed.** A lone node with a shared `bundle_path` and the default `snapshot_dir` took a snapshot and grew to three
machines. With the first one dead, no erasure completed.

**Cause.** A new node joined once it saw the bundle, and did not look for the snapshots.

**Fix.** While there are snapshots, it must also find their marker in `snapshot_dir` (`Sharing._sees_snapshots`). It does not
look during a restore, since the marker may not be there yet.

**Test.** `test_a_node_that_sees_the_bundle_and_not_the_snapshots_joins_only_once_they_are_moved`.

**Cost.** Such a cluster grows only after `efface snapshot move`. The script now stops there, as its new nodes stay out.
