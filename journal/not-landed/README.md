# Entries of a change that did not land

Commit 9481f4a was mostly speed work. It failed CI, and the next commit took it out again, so these entries do not describe
the product. Fixes that were taken from it have their own entries in [the journal](../README.md).

- [The baseline](baseline.md)
- [Bugs found by testing](bugs.md)
- [Checking from outside](chaos.md)
- [The Python client](client.md)
- [Silent machines](failover.md)
- [Freshness](freshness.md)
- [Choosing a node, and asking a second](hedging.md)
- [Jobs that keep failing, and simulated workers](jobs.md)
- [The keyword index](keyword-index.md)
- [A lost shard](lost-shards.md)
- [Which loops are C](native-loops.md)
- [Old and empty disks](old-disks.md)
- [Measuring the peers](peers.md)
- [How long rebuilds are held](rebuild-holds.md)
- [Every node votes: relays, and why it is a switch](relays.md)
- [Saying only what is true about an erasure](reports.md)
- [Subjects and erased ids after a restore](restored-lineage.md)
- [A reading of the server against its invariants](review.md)
- [Running on separate machines](scale.md)
- [The path of a search](search-path.md)
- [A node that half works](sick-nodes.md)
- [The simulation](simulation.md)
- [Writes that wait for no slow node](slow-members.md)
- [Finding out that a node is slow](slow-nodes.md)
- [Snapshots that an erasure can reach](snapshots.md)
- [Spreading a tenant: small frozen ranges](spreading.md)
- [Heavy calls, in strides](strides.md)
- [Service after a stall](thaw.md)
- [The index for large tenants](vector-index.md)
- [Verifying one erasure without rereading the tenant](verification.md)
