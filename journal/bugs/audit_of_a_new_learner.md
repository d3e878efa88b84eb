# An audit buried an artifact on a replica that had just become a learner

**Found by** the test below, once other changes had shifted its timing.

**How it showed.** An audit waited for its turn while the replica was dropped and taken back. It then found an artifact whose record had yet to come, and reported a leftover.

**Cause.** Before its wait it asked whether the replica has every write, and afterwards only whether it may sign, which a learner may.

**Fix.** It asks the same both times.

**Test.** `test_an_audit_that_gets_its_turn_while_the_replica_catches_up_buries_no_artifact`

**Cost.** None.
