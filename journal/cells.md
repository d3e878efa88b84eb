# Cells, and creating many tenants

## The problem

Founding 45 machines already made 15 sets of three with eight shards each. But a spread tenant took shards in turn, which are in different
sets, so its searches went to as many machines as it had shards. Repair and balancing then moved single replicas, and the sets dissolved.
The target's largest tenant now lies on 6 machines in place of 36, and the next two on 3 each. The gain in CPU was not timed.

## No new state

A cell is the set of a shard's wanted nodes, so it needs no command and no migration. We first tried on paper one planner with a reward for
each pair of shards that two nodes share. A reward that pulls a stray replica back is also a barrier to leaving, and would have left cells
uneven by over three shards. So there are two planners, and whether the nodes divide into threes picks one. A node that is only away keeps
its place. Two zones never form cells, or the loss of a third would shuffle every shard.

The price is that a shard moves as three copies, and that a replacement is filled by two peers only.

## Cells against even load

With searches weighing as much as size, the largest tenant's cell weighs about 48 where the mean is 18, by arithmetic. The balancer would
undo the cell as soon as searches began, and mend it when they stopped. A machine that is not busy gains nothing by shedding searches. So
they count only once some node's serving processes are 60% busy, and then for three days, or until another node leads.

Two more things would have filled machines. A move looked only at the disk, and now needs room in memory too. And early in a bulk load,
reports that are seconds apart differ by half, so sizes are weighed against what ten minutes of the present growth would bring.

Cells make uneven tenants dearer, so a tenant can be created with `expected_chunks`. With 5,000 Zipf tenants on 45 nodes, the fullest is
then within 2% of the emptiest.

## Many tenants

Each new tenant was proposed, announced to every voter and published by itself, and each proposer was sent a copy of the whole entry. A
serving process now takes those steps once for all the tenants that it is asked for at a time.

| Empty tenants, by `efface bench --stage tenants` | Before | After |
| --- | --- | --- |
| 50,000 on 15 nodes that share 14 cores, 256 calls at once | 336 s, with failovers and refused erasures | 39 s |
| The same on 20 cores, 512 at once | | 35 s |
| 10,000 on 3 nodes that share 2 cores | 9.3 s | 9.0 s |

The first row is no clean comparison: the earlier run was on a crowded disk, and the later one in memory. **The aim of 30 s is missed** on
one machine, where the 15 nodes kept 11 cores busy. A tenant's first write, which makes its files, is not in these times.
