# Cells

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.

## The problem

Founding 45 machines already made 15 sets of three with eight shards each. But a spread tenant took shards in turn, which
are in different sets, so its searches went to as many machines as it had shards. Repair and balancing then moved single
replicas to the lightest node, and the sets dissolved.

## No new state

A cell is the set of a shard's wanted nodes. It is derived, so no log command or migration is needed, and a cluster that
cannot have cells (5 or 44 nodes) keeps the planner for single replicas.

We first tried on paper one planner for both, with a reward for each pair of shards that two nodes share. It fails: a reward
large enough to pull a stray replica back into a cell of equal load is also a barrier to leaving one, and would have left
cells of eight uneven by over three shards. So there are two planners, and whether the nodes divide into threes picks one. A
node that is only away keeps its place, or each restart would switch planners.

## Sizes in advance

Cells make uneven tenants dearer. The target's largest fills twelve shards, which used to lie on 36 machines and now lie on
six, and tenants that are placed in turn would come on top. The balancer would mend that only by copying, after the memory
has run out. So a tenant can be created with `expected_chunks`. With 5,000 Zipf tenants on 45 nodes the fullest is then within
2% of the emptiest (`tests/placement/test_cells.py`).

## The price

A shard that moves between cells is copied three times, where one replica used to move. Growing by a third moves the same
number of replicas either way, but in steps three times as coarse. A replacement machine is filled by two peers only.

## Repair, shard by shard

With a zone lost at 200 million chunks, the last certificate came after 572 s: a lost node was revoked only when all its
shards had three replicas, and their copies shared the nodes and ended together. Revoking at two copies would be fastest, but
has lost a write. So a node now takes one large copy for each store process,
oldest open erasure first, and the rule that spares a lost shard's key also spares those of shards that are
yet to be copied. That needed no new command. A burst that reaches every shard still has its last certificate wait for the last copy.
