# A give-up lost records that the snapshot had

**Found by** a reader (a model) of the manual, which admitted it (N38). It has no script.

**How it showed.** Take a snapshot, spread the tenant, lose the new shard and give it up. The records that had moved to it
were gone, though the snapshot held each of them.

**Cause.** A refill read only the shard's own files. These records were in the files of the shard that they had left.

**Options.**

| Option | Why, or why not |
| --- | --- |
| Load them into each replica, as the shard's own are | Their seqnos and numbers are another shard's. A higher one would beat a newer copy in the merge, and no free band can hold both the snapshot's number and the version |
| Put the ranges back, as a restore does | The first shard has replaced the records by remote ones, and lives on |
| Serve at once, and add them in the background | Searches that are not `partial` would miss them, and a write could come first |
| **A last step of the refill, through the primary** | It numbers them as it does a moved range, and keeps any newer version that a copy has brought |

**Fix.** `Refilled(lacks_moved=True)` lets the replicas take their roles, while the gate stays shut and the primary takes
only `TakeMoved`. The leader reads each slice that owned any of the shard's slots in the snapshot. The records pass the door,
which gives them the subjects that the log has for them. The snapshot's watermark says which the nightly job has taken.

**Tests.** `tests/simulation/spreading/test_given_up_moves.py`: one and two sources, subjects gained and erased meanwhile, and a restart
of every node between the two steps.

**Cost.** The shard stays shut, for all its tenants, while those slices are read. Each holds up its own shard's erasures in
the snapshots for as long as saving it would. The gate has one more look-up.
