# One unreadable sector restarted a node for ever

**Found by** a tester (a model), with `bad_sector_crash_loop`.

**How it showed.** The first block of one segment gave EIO. The node's processes died every two seconds, and erasures of
all its tenants stayed open.

**Cause.** Nothing caught an `OSError` in the load of a slice.

**Fix.** It now closes only that replica, which tries again every two seconds. Once two other replicas are trusted and
this one is not, it destroys the slice and is copied afresh. Not sooner: the error may pass, and it may hold a last copy.

**Test.** `test_a_file_that_cannot_be_read_is_replaced_from_the_other_replicas`, in `tests/simulation/replication/test_half_copies.py`.

**Cost.** The whole slice is copied for one bad block.
