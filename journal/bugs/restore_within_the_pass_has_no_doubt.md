# A loss during the upgrade's pass left no doubt in certificates

**Found by** a reviewer (a model), in [the limits that were given up](../limits.md). It is the rest of B20.

**How it showed.** In the simulation, a record gained a person under a release before 1d888f0, after the last snapshot. The cluster was upgraded, and
lost before the pass had logged her. After the restore her erasure missed the record, and its certificate was like any other.

**Cause.** A doubt could only refuse a restore. This restore must not be refused, so the doubt was dropped.

**Fix.** `doubts.unavoidable` gives the doubts that the original places leave too. They need no word, and are printed and logged. This one holds if the
pass still owed subjects, no snapshot was taken since the upgrade, and no whole data folders are given.

**Test.** `test_after_a_loss_within_the_pass_an_erasure_is_whole_or_its_certificate_has_a_doubt`.

**Cost.** None in other restores. The subject itself is gone for good.
