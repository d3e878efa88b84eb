# A load wipes out the signs of damage before it reports them

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** high (acknowledged data is lost on all replicas), though it takes two faults: one corrupt block on one
node, and a restart during the load. Group 1.2, with a cause that is not on the list: making an empty, zeroed or missing
file count as damage does not fix it, as the file is left with a *valid* header and validly shredded slots.

**Promises:** P3, P59, P96 (a corrupt file is a survivable loss), P100.

**Trigger:** three nodes are killed. The first 4 KiB of one segment file of the primary get random bytes. The nodes
start, are killed again 0.1 s after that tenant has loaded, and start again. The window lasts until all other tenants of
the shard are loaded: minutes on a real shard.

**How it showed:** the node never says that it may have lost items. Its records come back from the peers, and the 20
artifacts made from them get 404 on all three nodes. The cluster is healthy.

**Likely cause (by reading; the script waits for the rewritten header, which confirms the first half):** with a bad
header, `engine/storage/segment.py` `Recovery` sets `damaged` (only in memory) and `_synced = 0`, so `_check_slots`
takes every bad slot for torn and shreds it at once. `Replica._load_slice` then calls `sync()`, whose `_flush` writes a
sound header. `Replica.load` logs `Suspect` only after *all* tenants. At the next start nothing is wrong with the file,
the replica is trusted, `hide_orphans` kills the artifacts, and `reconcile` sends the stubs to the peers. Log `Suspect`
before changing a byte of a damaged file.

**Seen:** 2 of 2. The control (no second kill): nothing lost, 2 of 2.

**Test:** `test_damage_is_still_known_after_a_crash_during_the_load` in `tests/known_bugs/test_damage.py`, expected to
fail.
