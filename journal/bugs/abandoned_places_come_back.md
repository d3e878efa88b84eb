# Places that were abandoned while away still restored, long after they came back

Found by a developer (a model), while writing a test for a known issue. It had no script.

**How it showed.** Both places were away, `snapshot move --abandon` made new ones, and an erasure completed. The old places
came back, and the cluster ran on for a minute. A restore from them then served the person.

**Cause.** [The word of the abandonment](abandoned_bundle_restores.md) was left only once, during the move. We had taken the
rest for a case that no fix can reach, but it is one only while the places stay away.

**Fix.** The snapshots' leader looks for the old places every ten seconds, and leaves the word in each once it finds the
archive's marker there (`snapshots/move/abandoned_places.py`). The log already has the places and the marker, so no format changes.

**Tests.** `tests/simulation/snapshots/test_abandoned_places.py`.

**Cost.** One read of each old place every ten seconds, until it is back or ten more moves have been made.

**What no fix can reach.** If the cluster is lost before it sees them again, the two places are just what they would be had it
been lost as they went away.
