# An artifact that came and went was reported as a leftover

**Found by** a tester (a model), with `reposted_artifact_false_leftovers.py`.

**How it showed.** An artifact was deleted, posted and deleted again around a purge of the snapshots. `EffaceLeftovers` fired on a sound node.

**Cause.** The verifier owed every artifact that was gone at both of its looks, though the purge had seen it alive between them.

**Fix.** It owes one only if its stub is no newer than those of its first look.

**Test.** `test_an_artifact_that_comes_and_goes_during_a_purge_is_no_leftover`

**Cost.** Two calls between nodes have one more field.
