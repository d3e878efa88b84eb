# A copy of the bundle from before a restore stopped all completions

Found by a tester (a model), with the script `bundle_from_before_restore`.

**How it showed.** The copy was put in place under a restored cluster. Erasures stayed `verifying`, and the old head
kept the keys of people erased since.

**Cause.** The copy lacks the marker that the restore made, so it was taken for an empty mount point, and its head opens
under no secret that the cluster has.

**Fix.** Once the nodes have brought its tail up to date, which shows that no later restore owns it, the leader destroys
the head and leaves the marker. The rest is as for a lost head: a new snapshot is taken, and the earlier ones go.

**Tests.** `test_erasures_complete_after_the_bundle_goes_back_to_before_a_restore`.

**Cost.** Nothing can be restored until that snapshot is ready.
