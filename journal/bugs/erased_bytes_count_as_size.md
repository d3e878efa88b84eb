# Erased bytes counted as a replica's size

**Found by** a tester (a model), with the script `erased_bytes_count_as_size`.

**How it showed.** 40% of a 60 MB shard was erased, and a holder died. Spares with 50 MB refused the copy, which took 35 MB.
The shard took no writes, and its erasures stayed open.

**Cause.** [The size of a copy](copies_fill_disks.md) was that of the files, which shrink only once they are mostly dead.

**Fix.** The size leaves out the frames of replaced and dropped items.

**Test.** `test_a_copy_needs_no_room_for_what_has_been_erased` in `tests/simulation/availability/test_full_disks.py`.

**Cost.** None.
