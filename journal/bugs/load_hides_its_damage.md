# A load wiped out the signs of damage before it reported them

**Found by** a tester (a model), with `load_hides_its_damage`.

**How it showed.** The first block of a primary's segment was corrupt, and the nodes were killed again while they loaded.
The replica then passed as sound, and the artifacts of the lost records were gone on all nodes.

**Cause.** With a bad header no slot counted as synced. So the load shredded the bad ones as a torn append and wrote a
sound header, long before it logged `Suspect`.

**Fix.** The manifest ([old_shards_quick.md](old_shards_quick.md)) says how many slots were synced, so they stay as they
are until a purge, which follows `Suspect`. Without a manifest, as at the first start after an upgrade, the artifacts are
still only withheld ([emptied_segment_kills_artifacts.md](emptied_segment_kills_artifacts.md)).

**Test.** `test_a_load_does_not_wipe_out_the_signs_of_damage`, in `tests/storage/test_manifest.py`.

**Cost.** None beyond the manifest's.
