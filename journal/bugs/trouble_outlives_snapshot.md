# A snapshot's trouble outlived it

**Found by** a random fault schedule.

**How it showed.** Two snapshots failed on a read-only place. After the place was mended, the cluster went on reporting
"Read-only file system" as the snapshots' trouble, though erasures completed.

**Cause.** The leader forgets the troubles of a snapshot's steps when the snapshot ends. A step that was under way failed
after that, and noted its trouble anew. Only another snapshot or another leader would have cleared it.

**Fix.** A step whose snapshot has ended meanwhile leaves no trouble.

**Test.** `test_a_step_that_fails_after_its_snapshot_has_ended_leaves_no_trouble_behind` in
`tests/simulation/snapshots/test_snapshot_schedule.py`.

**Cost.** None.
