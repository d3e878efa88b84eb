# A young copy of `shards` served a blocked person

**Found by** a tester (a model), with `old_shards_quick`. `tests/cluster/test_old_folder.py` failed whenever it ran in under a second.

**How it showed.** A node's `shards` folder came back from a copy that was under a second old. For its first moments the
node served a record that had since gained an erased subject.

**Cause.** The count that told an old folder rose with the clock, not with changes. And a trusted replica opened its gate
as soon as it had loaded.

**Fix.** The count is gone. [old-disks.md](../old-disks.md#when-only-shards-is-old) has the design.

- Each replica has a manifest outside its folder, which every sync raises before anything is acknowledged. Files that
  are behind it make the replica suspect before it opens, even with no peer up.
- A whole disk takes its manifest back with it. So a replica also answers only once it has been compared with its peers.
  If none is up, it logs `Uncompared`, and they are merged on their return.
- When no replica is trusted, the primary logs `Salvage` before it merges them. Every door then asks the log which
  records erasures have reached, so three old copies bring no certified record back.

**Tests.** `tests/simulation/erasure/test_old_shards.py`, `tests/storage/test_manifest.py`, and `tests/cluster/test_old_folder.py`
unchanged. The random schedules now put back a folder of any age from zero, and `efface chaos` one from 20 ms.

**Cost.** One more fsync in each commit on each member, shared by the tenants of a shard; two a second less when idle.
After all nodes start, a shard answers when its second replica has loaded (the third, from five nodes up), or 1.5 s after
its first if the others are down.

**Left.** A whole disk from under 200 ms before a crash, while both other replicas are down, is in no way different from
a plain restart. It answers. That is three losses in one shard.
