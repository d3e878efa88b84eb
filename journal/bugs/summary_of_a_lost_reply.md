# A summary kept the text of a reply that a loss had taken

Found by reading, beside [the lost edits](give_up_undoes_refresh.md), and shown in the simulation.

**How it showed.** A spread tenant's ticket gained a reply after the snapshot, and was summarised. Its shard, which was not the first,
was given up. The ticket was sent again with other text in that reply, or without it, and the summary kept the lost text.
A restore did the same on one shard, if the reply and the build came while the snapshot was being saved.

**Cause.** To the shard that had gone back, the write only added a chunk or changed nothing. Neither is reported as an edit.

**Fix.** A record notes the position of the last loss among its tenant's shards at which it was written. A write that finds an older
note counts as an edit (`after_loss`). The note travels with a record that moves, and needs nothing new in the cluster's state.
It takes a place that earlier releases left unused, so nothing changes on the disks of a cluster that has lost nothing.

A repeat is reported once, and leaves the next change to count too. Otherwise a build that had read the lost reply, and whose lease
outlasted the repeat and the change, would be stored.

| Other options | Why not |
| --- | --- |
| Rebuild every artifact whose parents' versions differ from what it read | That is every summary of a ticket that has gained a reply, all at once |
| Rebuild where a remote record's version has gone down | A write that is sent again first, or any post, hides that |
| Compare the term in the record's version with the reload's | A repeat keeps the version, and the terms are not in the state |

**Tests.** The five cases with `lost_reply` in their names, in `tests/simulation/lineage/test_lost_edits.py`.

**Cost.** After a restore, a give-up or a trusted start, the first change of each older record rebuilds its summaries and ends its
leases, even if it only adds a reply. Its first repeat rebuilds those that are behind any parent. A record that is never sent again
leaves its summary as it is.
