# A replica that had nothing to lose was reported as emptied

**Found by** the simulation (seed 235).

**How it showed.** Two replicas lost their disks. The third held no slice, since its tenants had been erased, and its start
said that it had lost them. The shard was lost, and was regrouped every second for ever.

**Cause.** Any manifest counted as a sign of lost files, even one that lists nothing. And a regrouping was proposed for a
shard that only a give-up can bring back. A real disk keeps the empty folders, which the simulated one forgets.

**Fix.** Only a manifest that lists a segment counts, and an emptied shard is not regrouped.

**Test.** `test_a_node_whose_tenants_have_all_been_erased_has_lost_no_replica`, and the seed.

**Cost.** None.
