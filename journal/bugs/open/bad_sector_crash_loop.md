# One unreadable sector restarts a node for ever

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** medium (crash; one ordinary disk fault). Group 1.6 or 2.4.

**Promises:** P96 and P98 (a corrupt file; healthy within 120 s with no operator; no node ends by itself or logs an
unhandled error), P35, P169.

**Trigger:** under a running n3 of three, the first block of one segment file gives EIO when read (ext4 on a loop device
served by FUSE). The audit finds it (`audit_pause_s=5`); a restart would too.

**How it showed:** the store dies, and with it all the node's processes, every 2 s: 69 times in 132 s. All 8 shards lose
that replica, though one tenant's file is hit, and 7 of 7 erasures of *other* tenants stay open (until the node is
revoked after `evict_after_s`; with `encrypt=false`, for ever). The peers have a good copy all the time.

**Likely cause (from the node's own traceback):** `shard/replica.py` `_load_slice` -> `Slice.load` -> `segment.py`
`Recovery.__init__` -> `disk.read` raises `OSError`. It is outside `closing_on_failure`, and `attempt` catches only
`Unavailable`. Wrapping it is not enough, as the reload would fail again for ever: an unreadable block must count as
damage. (A bad block in the *middle* of a read gives a short read, which does count, and was mended: 2 of 2.)

**Seen:** 2 of 2. The control (the same block has wrong bytes, and no error) holds.

**Test:** `test_a_sector_that_cannot_be_read_is_mended_from_the_peers` in `tests/known_bugs/test_damage.py`, expected to
fail.
