# A shard whose every replica was damaged went on as if it were whole

**Found by** a developer (a model), by damaging each kind of file of a lone node in turn.

**How it showed.** A segment was damaged. The node came back healthy, its records got 404, and searches lacked them and were
not `partial`. Three old disks or folders did the same.

**Cause.** With no trusted replica, the primary merged what was left. That has every write only if one of them has.

| Option | Verdict |
| --- | --- |
| A warning | The first answer. The replies stayed wrong |
| Take the shard for lost whenever all are damaged | One flipped bit in each replica, in three different records, would need an operator |
| Count what the merge brings back | A write that was never acknowledged could make up the number |
| **Lost, unless one replica can show that it is whole** | Chosen |

**Fix.** A replica tells the log whether it lacks an item that it had synced, and the log also notes old disks. If all lack
something, the shard is lost. A damaged frame's slot still names its key and seqno, so each replica then borrows those very
versions from the other holders (`replication/peer_repair.py`). One that gets them all is whole, and the merge goes ahead. Otherwise
`give-up` merges the copies with the newest snapshot. No sweep removes the damage until then, so a restart finds it again.

That also ends a leak. The version that gave a record a person could be damaged on all replicas in sync, and a lagging one then
brought the record back without that person. Now only `give-up` merges those, and its door adds the logged subjects.

**Tests.** `tests/simulation/replication/test_damaged_replicas.py`, and `test_three_old_copies_bring_back_no_erased_record_once_they_are_given_up`.
Two tests that expected the merge now first demand that no whole answer is given, and then give the shard up.

**Cost.** The shard waits for an operator where it used to go on, also on a lone node with one damaged record. So it does if each
replica has lost a different slot, or is on an old disk that happens to lack nothing. `give-up` then loses nothing.

A disk that is put back later is [judged by its stamp](lost_disk_told_from_older.md).
