# Without encryption, one node's hung mount of the bundle held up every erasure

**Found by** a developer (a model). `test_no_erasure_waits_for_a_leader_whose_mount_hangs_in_a_move` had failed once, and
failed with 28 of 60 seeds.

**How it showed.** An erasure stayed at `verifying` for as long as the mount hung, though the other nodes could use the bundle.

**Cause.** Erasures wait for every snapshot task that may still write plain text, so a task first tries a write that changes
nothing. It tried only the snapshots' place, and then hung on a key file in the bundle.

**Fix.** It tries both places.

**Test.** `test_no_plain_file_is_written_through_a_mount_that_hangs_already`.

**Cost.** One more small call for each task of a cluster with plain snapshots.
