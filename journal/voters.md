# Who votes

## The problem

Five control nodes held the votes, the witnesses and the key shares. Killing three of them stopped a cluster of seven or
nine for good, although promises 3 and 4 speak of a majority of the nodes.

## Options

| Option | Verdict |
| --- | --- |
| Every node votes, at any size | Every read asks half the voters, and every voter swaps stamps with every other five times a second. That needs relays above about nine, which are not built. |
| Every node votes up to nine, even counts too | Four voters need three, and so survive no pair; three voters and one bystander survive some. Two voters would stop with either node. |
| **The largest odd count, up to nine** | Chosen. A majority of an even count still holds a majority of its voters. |

Above nine, a vote used to pass on only after `evict_after_s`, an hour in which five failures could add up. It now passes
after 20 s. That is longer than a restart, and a change of voters copies almost nothing. The figure was not tuned.

Existing clusters need no migration: the overseer already added one voter at a time until the count was right.

## What more voters uncovered

With three of seven frozen, an erasure took 2.04 s in the simulation, against a limit of 2 s. Each silent node was found by
its own time-out: 0.4 s for the hub, and then 0.8 s for each node that was asked to write the bundle. When one hub fails,
a node now looks at all the others at once. `tests/simulation/availability/test_minorities.py` holds the limits.

An upgraded cluster of seven grew to seven voters and was healthy. We then destroyed three nodes and killed the rest, and
those four never elected a leader. Their write-ahead logs showed the seventh still as a learner: etcd syncs that an entry
is committed only with the next entry, and nothing had been written since. Each member now writes once after it sees the
voters change, before it reports them. Three members show the same fault.

Five new nodes on busy cores could fail to start at all; [etcd.md](etcd.md#a-fixed-wait-collapses) has that.

## Measured

`experiments/benchmarks/failover.py --rate 10 --every 0.15`, with all nodes on six cores of a busy machine and their disks in memory.
Each of kill, freeze, cut and destroy struck once. The figures are the longest wait over the four, in seconds.

| Failing at once | Search | Erasure | Write, two replicas left | Write, one left |
| --- | --- | --- | --- | --- |
| 3 of 7 | 0.32 | 0.65 | 2.55 | 9.17 |
| 4 of 9 | 0.28 | 0.95 | 3.02 | 8.43 |

The benchmark's older figure, the end of the last probe that took over 250 ms, missed its targets in five of these eight
strikes. On these cores it missed them with no fault too, by up to 8 s. One cause is real: the first search that a node sends to
a shard with two silent replicas takes 0.3 s, whenever it comes. So we added the wait. Neither has been measured at a high rate.

## Versions

One number covers calls and log entries, since a feature usually needs both. A range for each feature was not built: no
release has needed to drop one feature and keep a later one. The log decides, not the handshake, because only the log gives
every node the same moment at which a feature starts.
