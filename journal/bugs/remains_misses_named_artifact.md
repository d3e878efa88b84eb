# `remains` left out an artifact until the purge

**Found by.** A tester (a model), with the script `remains_misses_named_artifact`.

**How it showed.** `profile/ada@example.com` was not listed between `blocked` and the purge, and then came back.

**Cause.** Hiding takes an artifact's tags out of the index, and its stub gets them only at the purge.

**Fix.** The hidden artifacts that wait to be rebuilt are read by id as well. One that will turn out to have no parent left
is listed until the purge finds that.

**Test.** `test_an_artifact_that_will_come_back_is_named_before_its_purge` in `tests/simulation/erasure/test_spellings.py`.

**Cost.** A preview reads the id of each such artifact.
