# The only sound replica was overwritten

**Found by** a tester (a model), on real nodes.

**How it showed.** One of three replicas had missed a write. The other two then lost the same segment, or had the same record
damaged. They were merged, and the sound one was overwritten with the result.

**Cause.** A merge takes the members in sync, since between them they had every write before the damage.

**Fix.** When the last whole member goes, the wanted replicas that had fallen behind are owed a merge, and are not
overwritten. If both members lack files, the shard is lost, and `give-up` merges every copy.

**Test.** `test_a_sound_replica_that_had_fallen_behind_is_not_overwritten`.

**Cost.** None.

**A wrong first fix** owed the merge only when a load found the damage. The next tester showed the same loss with damage that a
read finds, and with a disk that is swapped. It is now owed where any member loses its trust
(`test_nor_is_it_if_the_last_whole_member_loses_its_disk`).
