# With no snapshot, an abandoned bundle still restored

Found by a tester (a model), with `abandoned_bundle_at_same_path_restores`.

**How it showed.** A restore from folders took an abandoned bundle, and served an erased person, if the new bundle had
had the same path, or if the snapshots' place had moved since.

**Cause.** The note `abandoned/bundle` exempted whatever lay at the successor's path, and no move took the note along.

**Fix.** The path exempts only a tail that is empty or has just been moved. A move of the snapshots copies the note, or
writes a new one if it is lost. Abandoning both places leaves it in the new one too.

**Tests.** `tests/simulation/snapshots/test_abandoned_places.py`.

**Cost.** A new bundle that the nodes had only partly filled when the cluster was lost is refused as well.
