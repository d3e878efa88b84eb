# With `encrypt=false`, an erasure waited for a rebuild that waited for room

**Found by** a tester (a model), with `02_rebuild_room.py`. It came with [an earlier fix](rebuild_fills_disks.md), and was in no release.

**How it showed.** While a rebuild waited for room, each erasure took 53 to 70 s in place of one.

**Cause.** Before plain files are purged, every running task of the shard must end, since it might still write one. That included
the task that loads a replica, which now waits for room.

**Fix.** A load is not waited for. It writes nothing to the snapshots, and one that began a moment later already ran beside the purge.

**Test.** `test_no_erasure_of_plain_files_waits_for_a_rebuild_that_waits_for_room`.

**Cost.** None known.
