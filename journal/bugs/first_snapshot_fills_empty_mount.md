# The first snapshot put its keys into an empty mount point

Found by a tester (a model), with the script `first_snapshot_fills_empty_mount`.

**How it showed.** The bundle was unmounted, and a mirror carried the cluster. The first snapshot wrote its keys into the mount point and
showed `ready`. Once the bundle was back, no erasure completed.

**Cause.** A new archive proved only that all nodes saw the same folder.

**Fix.** It requires the bundle's tail in force before it writes, and again, with its marker, before it is logged.

**Test.** `test_the_first_snapshot_waits_for_the_bundle_and_leaves_its_mount_point_empty`.

**Cost.** None.
