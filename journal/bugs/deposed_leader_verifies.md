# A deposed snapshot leader went on verifying

**Found by** the simulation, in one of 2,048 random schedules.

**How it showed.** A verification of the snapshots found an erased record that no purge had tried to take. It signed nothing.

**Cause.** Another node had taken the archive over. The earlier leader learns that at its next write, and had none to make,
since its own catalog was empty. So it skipped the purge and verified the successor's head. Had the successor's save not been
committed yet, it would have found nothing and signed, and the row would have stayed.

**Fix.** The verifier refuses a head of a later turn than its own. A leader that begins after that read saves from replicas
that have the erasure.

**Test.** `test_it_verifies_nothing_while_its_successor_saves_the_person`. The schedule passes with only this change.

**Cost.** None.
