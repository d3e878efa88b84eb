# A `reembed` with no new name mixed two models

**Found by** a tester (a model), with `unnamed_reembed_mixes_models.py`.

**How it showed.** An old worker took a lease after the change, and 32 of 40 searches were then wrong, and not `partial`.

**Cause.** Nothing told the two models apart. [Fences by a worker's age](../changing-models.md) had failed.

**Fix.** A call that changes neither the name nor the size is refused. The simulation still logs such changes, as earlier releases did, since its workers have no model's name.

**Test.** `test_a_model_that_cannot_be_told_from_the_old_one_is_refused_and_drops_nothing`

**Cost.** A released call is refused. To embed again with the same model, its workers and writers must take a new name.
