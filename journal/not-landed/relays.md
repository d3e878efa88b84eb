# Every node votes: relays, and why it is a switch

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.

## The problem

Above nine nodes, nine vote. Five machines can then stop a cluster of 45 whose shards nearly all keep a replica. A vote for
every node mends that, but a read must hear from a majority of the voters, and four loops had every voter call every other.
A first try with 45 voters and direct rounds had a search p99 of 2.4 s at 15,000 searches a second, and used 10 cores idle.

## The design

- **Relays.** Above nine voters, a round or an announcement goes to one voter in the caller's zone, which calls the witnesses
  for all who ask within 4 ms. It runs in the log process, which scans nothing. It answers only from calls that it began after
  the ask came, never asks another relay, and returns the distinct marks, so the caller still checks for a fork. Any voter is a
  relay when asked. After two that fail or are late, the caller goes to the witnesses itself.
- **Rotation.** Stamps, heartbeats and etcd's second opinions go to nine voters a turn, so 45 take five turns.
- **`most_voters`** is 9 by default, and up to 51. With 9, none of this runs.

In a spike of the round alone on 45 machines with every core busy, p99 was 63 ms for 23 of 45 asked directly, and 31 through
relays, at half the CPU. Leases would be cheaper still, but leak when a clock stops.

## Measurements

The machines and the load are those of the runs with cells: 45 machines of 3 cores, 30,000
searches a second, 4,000 erasures in 30 s. Each figure is one run.

| | Nine voters | All 45 |
| --- | --- | --- |
| Searches a CPU-second | 964 | 609 |
| Server cores in use | 29 | 41 |
| Search p50 with no erasures, ms | 22 | 33 |
| Search p99 in the worst 10 s, ms | 86 | 717 |
| `blocked` p50 and p99, ms | 94, 187 | 409, 16,733 |
| Searches refused | 0 | 1.1% |
| Founding; making 10,000 tenants, s | 16; 20 | 26; 21 |
| The whole load, s | 94 | Under 130; it was not timed to its end |

The rule, set beforehand, was that all vote by default if such a run is valid and at most 25% dearer in CPU and in loading
time. **It is not valid and is 58% dearer in CPU, so nine stays the default.** Much of the excess is there with no load:
each etcd member took 9 to 17% of a core idle, and the leader 27%. In the burst, the lead of etcd moved several times as leaders were
found short of a core, and erasures waited for seconds. That run had the first and third parts of the fix below, not the second.

## Why tenants were slow to make: a race that fed itself

With 45 voters, founding took 130 s, and 10,000 tenants were not made after 100 s. In 3 s etcd committed 1,710 proposals for
64 entries of the log.

A node that gets no answer from the hub in 0.4 s appends by itself. A lost swap is a full Raft commit. With 45 racing, every
append took over 0.4 s, so every candidate for hub said that it could not append, and all went on racing after the cause had gone.
An earlier try, with only three nodes allowed to be hubs, had not helped: a node that shuns all three still races.

1. A loser waits as long as its swap took for each answering node that ranks before it. The racers together then try a few times
   in the time of one swap, however many they are.
2. A node that has only lost a race says that it can append. Without this the simulation still made two swaps an entry: the
   second hub kept the first from ever winning.
3. A loser hands its proposals back once there is a hub again.

With the first and third, founding took 26 s and the tenants 21 s. `tests/simulation/test_hub_races.py` made 5 entries in 3 s
before the fix. The same race is the likely cause of a stall on one machine.

## 22 of 45 cut off

With all voting and `evict_after_s=20`, one zone and seven nodes of another were cut off for 160 s, among them the first two
hubs. With nine voters, six would have gone. Every shard kept a replica, and about half kept only one. `efface chaos --cluster`
could reach both sides.

- It **passed**, with 874,428 replies and 492 erasures. The cluster was healthy within 52 s of the heal.
- Erasures were blocked throughout. They began to complete after about 90 s, as shards got three replicas again. 18 of the 22
  nodes were revoked by the end.
- **393 were still waiting at the heal, so the run does not show that all complete.** Three or four healthy nodes counted as away
  all the while, and their shards were not repaired. A heartbeat's turn waited a second for the silent voters, so five turns took
  7.5 s where 5 were allowed. Since all nodes turn in step, some looked silent to every voter. The limit now allows for that wait, and
  is 9 s with 45 voters. The simulation shows the fault and the fix with 29 nodes; the cut was not repeated on machines.

## Next

A longer heartbeat for a large etcd, machines on which the leader has a core to spare, and a hub that holds no replicas.

## Giving way slowed a start

Making losers wait by their rank had a price that the test of 60 starting nodes caught: 82 entries where there had been 27, and
replicas were moved off nodes that were merely late. Voters that were starting waited too, and the other nodes, which start
through them, gave up and appended by themselves. A starting voter now does not give way where most nodes depend on it, which
gives 35 entries. This came after the runs on 45 machines, and may be why a few replicas moved at their founding.
