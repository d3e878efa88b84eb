# An emptied segment killed artifacts on every node

**Found by** a tester (a model), with `emptied_segment_kills_artifacts`.

**How it showed.** All nodes restarted, and one segment of a primary had no bytes. Its records came back from the peers,
and the artifacts made from them were gone everywhere. A deleted or zeroed segment did the same.

**Cause.** An empty file looked like one that a power cut had left, so the replica stayed trusted. It killed artifacts
without a source as soon as it had loaded, and the comparison spread that.

**Fix.** The manifest ([old_shards_quick.md](old_shards_quick.md)) lists each segment and its synced slots, so an empty,
zeroed, short or missing file is damage. And no replica kills at a load: it withholds. The primary kills what still lacks
a source once every trusted member has been merged, and sends the stubs like any write.

**Tests.** `tests/simulation/replication/test_half_copies.py`, with and without a manifest, and `tests/storage/test_manifest.py`.

**Cost.** None beyond the manifest's.
