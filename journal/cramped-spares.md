# A spare with no room for a copy

**Problem.** A spare takes only new writes at first, yet it had to have room for the whole shard. On disks that are 90% full no node has,
so a restart of one node stopped the writes of its shards. In the simulation, five nodes with 0.4 MB to spare took no write to a shard of 1 MB.

| Option | Verdict |
| --- | --- |
| Ask no spare for room until it is to be filled | A node with little room would be taken where another has enough |
| The primary remembers which spare lacks room | The next primary does not know, and takes it for a holder that may use its reserve to catch up |
| Check the room before every copy | A former replica could no longer catch up within its reserve, and erasures wait for it |
| **The log lists the holders that are cramped** | Chosen. The others were only reasoned about |

**Design.** The primary first asks for room for a copy, and only then for any room. A cramped holder sets no room aside and gets no copy,
whatever its role. Every 2 s the primary asks it and the other nodes again. It is filled if the copy fits, and dropped if a roomier
node or the missing replica joins, or if new writes bring it down to its reserve. A dropped one keeps its writes until three replicas are whole.

**Cost.** One more field in `Configure` and in a shard's state, and a probe of every other node each 2 s for each such shard. The older
writes stay on two disks that are up, and erasures do not complete until the replica returns or a node has room, as before.

**Tests.** `tests/simulation/replication/test_spares_out_of_space.py`.
