# A give-up freed the id of an erased record

**Found by** a tester (a model), with the script `give_up_frees_erased_id`.

**How it showed.** Ada's record was first written after the snapshot. She was erased, and its shard was lost before the
purge and given up. After her certificate, a late event that left her out was stored, and her text was served.

**Cause.** Only a purge told the log which ids an erasure took, and a record's first subjects were lost with the shard.

**Fix.** The refill applies the shard's [facts](../facts.md). The lost record comes back as a marker with its subjects,
which the erasure then reaches like any other.

**Test.** `test_a_give_up_does_not_free_the_id_of_an_erased_record`.

**Cost.** A give-up does not end while the bundle is away.
