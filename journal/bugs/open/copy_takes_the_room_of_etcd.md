# A copy takes the room that etcd frees as it starts

**Found by** a fixer (a model), on real nodes, beside [another bug](leaving_node_deletes_before_the_copy.md).

**How it shows.** While a voter starts its etcd again, etcd's spare log file of 61 MB is gone for a second. A copy that waits for room is
begun just then, and ends in the reserve, which stops the writes of that node's shards. Nothing is lost.

**Cause.** A copy is judged once, by the room of that moment.

**Weighed, and not built.** Judging by the least room of the last seconds would delay every copy after a start, and help only while
etcd is away for less than that. Counting what etcd lacks of its two files as taken is the likely fix.

**Test.** `test_a_copy_does_not_take_the_room_that_etcd_frees_as_it_starts` in `tests/known_bugs/test_crowded_disks.py`. It stands a file
of its own in for etcd's, and passes if that file stays.
