# A bundle that was abandoned while there was no snapshot still restored folders

Found by a tester (a model), with `abandoned_bundle_without_snapshots_restores`.

**How it showed.** The old bundle came back, a person was erased, and `restore --folder` with the old bundle served her.

**Cause.** The word of an abandonment was named after the archive's marker, and there was none.

**Fix.** The move leaves `abandoned/bundle` in the snapshots' place, and the leader leaves it in the old bundle once
that is back. It names a position that the old tail lacks, so a bundle that is in force again outgrows it. Marking the
old tail as moved was rejected: a late write, or a second name for the bundle in force, would have sent the nodes in a
circle. The last ten abandonments of a bundle are now kept however many other moves follow.

**Tests.** `tests/simulation/snapshots/test_abandoned_places.py`.

**Cost.** One more small object, and one read of the old place every ten seconds until it is back.
