# A compaction filled every disk

**Found by** a tester (a model), with the script `compaction_fills_disks`.

**How it showed.** Three disks were 73% full, and 11 of a tenant's 20 people were erased. Within 20 s of the next sweep all three had
no byte free. The replicas closed and loaded again in a loop.

**Cause.** A compaction copied what lived out of all sparse files before it deleted any, and never looked at the free space. After the
failure, the next one began by copying too.

**Fix.** From one file's size above the reserve, it deletes each file as soon as that is empty, also those that an earlier try has emptied.
It may borrow from the reserve, since it makes room, but stops at the last quarter (`engine/purge.py`). On a roomy disk nothing has changed.
In the script no disk had less than 287 MB free, with a reserve of 256 MB, and all ended with 731 MB.

**Tests.** `test_a_compaction_needs_no_room_for_all_that_it_moves` and `test_a_compaction_waits_while_most_of_the_reserve_is_gone` in
`tests/simulation/erasure/test_compaction.py`.

**Cost.** Near the reserve, a compaction purges its slice once for each file. With under a quarter of the reserve free, an erasure gives
back only the files in which nothing lives.
