# A move that began just after an outage failed at once

Found by a developer (a model), while writing a test. It had no script.

**How it showed.** The bundle had been away for 20 s and was back. A move failed with the word that no node finds it.

**Cause.** The leader gave work up by the age of a failure that was from before that work began.

**Fix.** The failure must be of the same work.

**Tests.** `tests/simulation/restores/test_restored_places.py`.

**Cost.** None.
