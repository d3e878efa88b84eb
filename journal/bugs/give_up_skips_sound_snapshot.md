# A give-up passed over a snapshot that had all of the shard

**Found by** a tester (a model), on real nodes.

**How it showed.** One flipped bit in another shard's file made a give-up use an older snapshot, so a tenant kept 1 of 51
records.

**Cause.** Snapshots were ranked by damage anywhere.

**Fix.** Only damage to a tenant of this shard counts, or damage whose tenant is not known.

**Test.** `test_damage_to_another_shards_part_of_the_newest_snapshot_costs_a_give_up_nothing`.

**Cost.** None.
