# A node in a crash loop was never away, and held up erasures and writes

**Found by** a tester (a model), on real nodes. It also showed as `crash_loop_stops_writes`.

**How it showed.** With one bad inode, the first node's processes started again every 2 s. An erasure was open after 200 s
with `evict_after_s=12`, and writes to its shards waited for up to 32 s.

**Cause.** Each boot sent a heartbeat, so the node stayed the leader of the chores, whose counts began again each time. Each
boot also began a new term, so no heir counted enough silence.

**Fix.** After four boots in a row that ended within 10 s, the node says that it is sick, from its first heartbeat. Others
then relieve it. A break of under 10 s no longer starts a sickness anew.

The others could have counted its starts in the log, but would then blame a node that an operator restarts a few times.

**Test.** `test_the_first_node_is_revoked_if_its_store_ends_at_every_start`. In the tester's script the longest gap in writes
was 6 s.

**Cost.** A node that comes out of a loop is sick for 10 s more.
