# A copy takes the room that etcd frees as it starts

**Found by** a fixer (a model), on real nodes.

**How it shows.** While a voter starts its etcd again, etcd's spare log file of 61 MB is gone for a second. A copy that waits for room is
begun just then, and ends in the reserve, which stops the writes of that node's shards. Nothing is lost.

**Cause.** A copy is judged once, by the room of that moment.

**Weighed, and not built.** Judging by the least room of the last seconds would delay every copy after a start, and help only while
etcd is away for less than that.

**Fix.** While etcd's folder has a log and no spare file, a copy must leave room for that file (`cluster/etcd/log_files.py`).

**Test.** `test_a_copy_does_not_take_the_room_that_etcd_frees_as_it_starts`. The simulation's etcd has no files, so the test makes and
deletes them itself.
