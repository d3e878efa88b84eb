# No snapshot could be taken once the snapshots' key was lost

**Found by** a tester (a model), from the script `trust_disk_before_first_snapshot`.

**How it showed.** Most nodes lost the files with their shares of that key. After `snapshot move --abandon`, every snapshot failed.

**Cause.** The key was named for the latest restore, so only a restore replaced it.

**Fix.** Before it begins an archive, a leader whose keepers say that the key is lost logs `RekeyArchive`. That takes effect only
while there is no archive, so a key is never replaced until the operator has given its snapshots up. `OpenArchive` names its key, so a
former leader cannot register a head under the old one.

**Tests.** `test_a_cluster_that_has_lost_the_snapshots_key_takes_snapshots_again_once_they_are_abandoned`, in the simulation and on real nodes.

**Cost.** One command, one field of `OpenArchive` and one of a checkpoint.
