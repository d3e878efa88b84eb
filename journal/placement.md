# Placement, membership and the size of the control plane

Times are CPU time on a busy 32-core virtual machine, from `benchmarks/control_plane.py`, unless marked as simulated.

## One weight, and moves that must pay

A shard weighs a quarter, plus its size and its searches, each as a multiple of the average. A replica moves only if that
parts its shard's zones or lowers the sum of the nodes' squared loads, so moving ends. Measurements are noisy, though, and
each needless move copies a whole replica. A move must therefore narrow the gap by a margin: a share of the average node,
or of the shard's weight if that is more. With 45 nodes and 120 shards, means of 10 seeds:

| Margin (node, shard) | Copies to settle | Heaviest node over the mean | Copies in 100 further rounds with 10% noise |
| --- | --- | --- | --- |
| none | 20 | 1.04 | 806 |
| 5%, 10% | 11 | 1.06 | 83 |
| **10%, 25%** | 7 | 1.08 | 6 |
| 20%, 50% | 2 | 1.13 | 3 |

The planner moves replicas and never swaps two. With about three replicas a node, that leaves the heaviest at 1.2 to 1.3
times the mean. Nothing helps a shard that outweighs a whole node: with heavy-tailed searches one node stayed at 35 times
the mean. Only spreading its tenant can, and only a large tenant, since each search goes to all of a tenant's shards.

## Replacing is one step in the log

Add-then-remove needs the command to stay until the new node runs. Removing first would make a cluster of three a cluster
of two for a while, with one control node. So the new node names the one that it replaces, and its first start retires
that one. The size never changes, and this also moves a cluster of one to another machine.

## Stopping

A node that is told to stop appends one command that does what a failover would do two seconds later. The slowest write
in a rolling restart fell from 2,164 ms to 28 ms (`experiments/benchmarks/restarts.py`). Since such a node starts again outside its
shards, "all my replicas in sync are loaded" was true at once, so `/readyz` also waits until it has caught up.

## Revoking waits for three copies

It first waited for two. In a simulated schedule of five nodes, a paused node was revoked half a second after the two
other replicas of a shard had lost their disks, before anyone had missed them, and an acknowledged write was gone. From five
nodes up, an absent node's key now stays until three others are in sync.

## Balancing gives way

After a zone was lost, 400 erasures waited minutes for replicas that the balancer kept starting: a new holder must sign for
every open erasure of its shard. Now nothing moves while a missing replica is being made, and a shard with an open erasure
stays where it is. That alone would never balance a cluster whose erasures do not stop. So after ten minutes a shard may
move if all its open erasures came after the last move anywhere.

In the same runs a living node was revoked while it caught up. Only a replica in sync can sign, yet its debt was timed like
any other. It now has an hour at least, the default `evict_after_s`. Exempting it would let a copy that never ends hold an
erasure for ever.

Why that copy took over five minutes was not reproduced. The code shows three causes. Each 100,000 marks cost a walk over
every head. A batch held at most 512 items and waited for the last one's fsync, so millions of small source items took
thousands of round trips. And a receiver that is silent for 2 s is dropped, which starts the comparison again.

## Copies take turns

A lost zone starts every copy at once: eight in or out of each node, with all its store processes busy. A limit in bytes a
second would suit one machine and one vector size. A limit on whole copies would leave small shards waiting behind large
ones. Instead a sender rests after each batch, so that each node has two batches on their way on average. The shard map
shows how many copies a node takes part in, so this needs no message. From 15 nodes up, control nodes are the last choice
as spares.

| `benchmarks/copying.py`, side by side | Before | After |
| --- | --- | --- |
| Taking turns: 8 shards to an emptied node of three, 1.5 million chunks of 16 dimensions | 7.8 s | 9.3 s |
| Reading one batch ahead: one shard, chunks a second at 384 dimensions | 35,700; 29,600 | 36,900; 32,900 |
| The same at 16 dimensions | 75,000; 72,700 | 82,800; 81,300 |

Sending items in the order of the sender's files was not built. The receiver's index is the limit
([big-shard.md](big-shard.md#copying-a-replica)); the order would matter only with a cold page cache, which was not measured.

## At 120 and 1,000 nodes

| Nodes x shards, with 50,000 tenants | 120 x 120 | 120 x 1,024 | 1,000 x 1,024 |
| --- | --- | --- | --- |
| the cluster state | 3.8 MB | 4.0 MB | 4.5 MB |
| a balancing step, once a second | 1.5 ms | 11 ms | 13 ms |
| an oversight step, twice a second | 0.1 ms | 0.3 ms | 0.9 ms |
| the same with a zone lost | 0.9 ms | 6.4 ms | 7.4 ms |
| applying a node's restart | 0.02 ms | 0.12 ms | 0.14 ms |
| applying a new dealing of every key | 4 ms | 4 ms | 250 ms |
| heaviest node over the mean, before and after balancing | 1.42, 1.19 | 1.07, 1.05 | 1.70, 1.31 |
| copies for that | 16 | 19 | 149 |
| copies after adding a tenth more nodes | 35 | 188 | 299 |

Heartbeats, checks of key shares and load reports slow down by one step for every 125 nodes, so each control node gets at
most 250 heartbeats a second. The price is that 1,000 nodes take 24 s to call one of them away. Failover does not wait for that.

`benchmarks/control_traffic.py` runs the real roles in the simulation, with one serving process a node and no data:

| Simulated | 120 nodes | 300 nodes |
| --- | --- | --- |
| calls a second to the leading control node, idle | 454 | 544 |
| of these, freshness rounds | 68 | 175 |
| three replicas in sync again after a zone is lost | 3.3 s, 31 entries | 3.3 s, 32 entries |
| all in place after it comes back | 1.5 s | 1.5 s |

Freshness rounds are the one load on control nodes that grows with the cluster. 1,000 nodes were not simulated.

## A wrong guess

The first simulated start of 120 nodes never became whole: every node raced to append its own start, and the log made 22
entries a second. That looked like a collapse of the design. It was mostly the simulation, which charges every process to
one processor; with that corrected the old code started in 0.5 s. Nodes outside the control set now start through a control
node all the same, since it turns 129 contested entries into 15.

## Rolling restarts, timed

From `experiments/benchmarks/restarts.py`, with three nodes on one busy 32-core virtual machine.

| Each of 3 nodes in turn is | Slowest write | Slowest search | Failed or partial searches |
| --- | --- | --- | --- |
| stopped with SIGTERM | 28 ms | 20 ms | 0 of 3,542 |
| killed | 2,164 ms | 38 ms | 0 of 2,865 |
