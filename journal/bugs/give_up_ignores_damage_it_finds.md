# A give-up dropped records that an older snapshot held

**Found by** a tester (a model), with the script `give_up_ignores_damage_it_finds`.

**How it showed.** A file of the newest snapshot was missing, and only the refill found that. The shard served without
records from before the printed time.

**Cause.** The snapshot was chosen by the damage that was known, and the refill ended whatever it met.

**Fix.** A refill that ends with its snapshot damaged begins again from the one before, and keeps what it has loaded. It
goes by the log, so a new leader does the same. The command has answered by then, so `efface status` gives the earlier
time for a day, and the command says to look there.

**Test.** `test_a_give_up_that_finds_its_snapshot_damaged_loads_the_one_before_too`.

**Cost.** Such a shard serves only after a second load. `GiveUp` and the cluster state each have a new field.
