# Figures of scale from before 0.2.0

The manual gave these figures until 0.2.0. "This version" below means the release on which each was measured, and none is of today's store.
[docs/scaling.md](../docs/scaling.md) has today's figures.

## From 6 to 45 machines (measured)

The machines were virtual: 8 cores and 32 GiB each, in three zones, with TLS. Their traffic went through tunnels that ran on
the same cores, with a round trip of 2 ms, and their processors can differ in speed by a factor of two. Each column is one run
of `efface bench` with 16 dimensions and a snapshot of the data in a bucket. Data and load are in proportion to the machines.

**No run with 200 million chunks is valid.** All kept the promises and answered 30,000 searches a second, and all missed the
two limits on latency. They came before two changes that [lower it](#the-whole-topology-with-less-data-measured).

| | 6 machines | 45 machines | 45 machines, second round (a) | 45 machines, a zone lost | Limit |
| --- | --- | --- | --- | --- | --- |
| Shards; tenants; million chunks | 16; 6,667; 26.7 | 120; 50,000; 200 | the same | the same | |
| Searches a second; erasures in 60 s | 4,000; 1,067 | 30,000; 8,000 | the same | the same | |
| The largest tenant leaves | yes | no | yes | yes | |
| Searches a CPU-second, in the burst | 441 | 469 (106%) | 400 (91%) | 455 | 70% |
| The same with no erasures | 717 | 565 (79%) | 556 (78%) | | |
| Server cores in use | 9.1 of 48 | 64 of 360 | 75 of 360 | 66 of 240 | |
| Search p50 and p99 over the burst, ms | 5.7, 12 | 16, 44 | 15, 46 | 18, 53 | |
| Search p99 in the worst 10 s, ms | 14 | **61** | **122** | **93** | 50 |
| `blocked` p50 and p99, ms | 17, 26 | 55, **112** | 67, **169** | 94, **174** | 100 |
| Failed or partial searches in the burst | 0 | 0 | 0 | 0 | 0.1% |
| Recall@10, the lower of large and small tenants | 0.978 | 0.983 | 0.982 | 0.983 | 0.95 |
| Last certificate; last rebuilt summary, s | 73; 99 | 325; 325 | 95; 183 | 572; 635 | 900 |
| Million replies scanned; leaks; lost writes | 0.5; 0; 0 | 10.5; 0; 0 | 6.3; 0; 0 | 19.9; 0; 0 | |
| Million chunks loaded a second | 0.23 | 1.07 | | | |
| Four summaries over each record built, s | 158 | 652 | | 852 | |
| First snapshot, s | 114 | 320 | | 322 | |
| Memory and disk, bytes a stored chunk | 647, 271 | 737, 270 | | 744, 269 | |
| Of that, lineage | 12, 9.7 | 15, 14 | | 15, 14 | 12 |

(a) After a restart of all nodes, while replicas were being moved, and with two changes that were not kept: rounds were not
spaced out, and erasures waited less for a shared log entry.

- Version 0.1.0 once made a valid run on 45 such machines, with one summary a record: p50 7.3 ms and worst p99 28 ms. That
  seems to have been a faster set of machines, since side by side it is slower than this version.
- CPU time counts efface and etcd, and not the tunnels, which took 0.5 to 1.3 cores a machine in one reading with a zone lost.
- The figures a CPU-second are those of a lightly loaded cluster, with 220 searches a second for each serving process. Peak
  throughput was not measured.
- The largest tenant's 88,000 summaries are built by one process, at 140 to 200 a second. That decides how long loading takes.

<!-- not run: needs 56 machines -->
```sh
efface init cluster --node HOST:7700@ZONE ... --shards 120 --set workers=3 --set stores=4 --set evict_after_s=120 \
    --set snapshot_dir=s3://BUCKET/snapshots --set bundle_path=s3://BUCKET/bundle
OPTIONS="--cluster client.toml --chunks 200000000 --tenants 50000 --dim 16 --rate 30000 --tenant-leaves --processes 12"
efface bench $OPTIONS --part 0/6 --stage load                  # on six machines, each with its own part
efface snapshot create
efface bench $OPTIONS --part 0/6 --stage run --start-at 1800000000 --output run0.json
efface bench --merge run?.json

# To lose a zone, also run these on a seventh machine, and destroy the zone 12 s after the start.
python experiments/benchmarks/zone_loss.py client.toml --start-at 1800000000
efface chaos --cluster client.toml --seconds 1800 --set evict_after_s=120   # SIGTERM once the cluster is healthy
```

## The whole topology with less data (measured)

45 machines in three zones, 120 shards and 30,000 searches a second, through 2,000 erasures in 15 s. There were only 9 million
chunks in 5,000 tenants and no summaries, and the machines other than the control nodes had 3 cores. The two versions took
turns on the same machines, with two runs each. No search failed or leaked.

| `--chunks 9000000 --tenants 5000 --shard-chunks 100000` | This version | Version 0.1.0 | Limit |
| --- | --- | --- | --- |
| Valid | **yes, yes** | no, no | |
| Search p50 in the burst, ms | 13, 13 | 17, 17 | |
| Search p99 in the worst 10 s, ms | 37, 35 | **71, 85** | 50 |
| `blocked` p99, ms | 75, 85 | 98, **104** | 100 |
| Searches a CPU-second | 620, 623 | 593, 582 | |

## A zone lost (measured, and not valid)

In the first table's last run, all 15 machines of one zone, two control nodes among them, were destroyed 11 s before the burst.
A rebuild of every replica from the snapshot had just begun, and so had the writing of 8 million chunks without vectors.

| | Measured |
| --- | --- |
| `efface chaos --cluster` beside the benchmark | **Passed**, with 6.8 million replies and 3,475 erasures |
| Searches that timed out at the loss itself | 982 |
| Search p99 in each 10 s of the burst | 84 to 93 ms in the first 30 s, while the backlog was written; 40 to 67 ms afterwards |
| Write p99 | 0.56 s |
| The backlog embedded | After 240 s |
| Three replicas of every shard again | 580 s after the loss |
| The rebuild | **Not seen to end.** It stood still for 260 s while replicas were copied. After 27 minutes it had loaded 136 million items, of an estimated 150 million |

Certificates wait for the copies, since a lost node is revoked only once its shards have three replicas without it. The copies
are paced to leave time for searches, and the fullest node took twice its earlier load. So the time to the last certificate
grows with the data on a node: with ten times as much, it would pass 15 minutes by far.

## Faults on separate machines (measured)

`efface chaos --cluster` ran twice for 330 s against virtual machines of 2 cores, at commit `4f63a15`, with TLS and the bundle in
SeaweedFS. Power losses dropped unsynced writes.

| Nodes | Replies checked | Erasures | Verdict |
| --- | --- | --- | --- |
| 7 | 1,052,648 | 1,236 | passed |
| 9 | 1,235,673 | 1,253 | passed |

Each run had:

- a power loss of the largest minority, and a pause of one;
- a partition;
- a power loss of all nodes, after which only a bare majority was back for 44 s;
- the largest minority back on empty disks, which the judge was told with `--lost-disk`.

Three and five nodes, delayed and lost packets, a rebuild, wrong clocks and a replaced machine were last tried on separate
machines [with earlier versions](chaos.md#on-separate-machines).

## One full-size shard

16.7 million chunks of 384 dimensions on one node with one store process, through 8,000 erasures in 60 s and 2,000 chunk
writes a second. The machine, a 32-core AMD EPYC, was busy with other work. Each column is one run.

<!-- not run: needs 35 GB of disk, and 45 minutes -->
```sh
efface init big --node 127.0.0.1:7400 --shards 1 --set stores=1 --set workers=6 --set index_memory_mb=1000 \
    --set spread_at_chunks=100000000
efface up big &
SIZE="--dim 384 --chunks 16700000 --tenants 1 --summaries-per-record 1 --shard-chunks 100000000"
efface bench --cluster big/client.toml $SIZE --stage load --stage run --rate 500
python experiments/benchmarks/big_shard.py big/client.toml --tenants 1 1 1 1 1 leave
```

| | One tenant | 1,000 tenants | One tenant, all resident |
| --- | --- | --- | --- |
| Text and vectors are read from | the page cache | tmpfs | the index |
| Summaries over each record; the reference has four | 1 | 0 | 1 |
| Serving processes; searches a second | 6; 500 | 8; 2,000 | 6; 2,000 |
| **Valid** | **yes** | **yes** | **no** (a) |
| Search p99: with no erasures; in the burst's worst 10 s | 5.7 ms; 8.9 ms | 4.5 ms; 33 ms | 9.2 ms; **1,738 ms** |
| Recall@10 | 0.981 | 0.980 large, 0.977 small | 0.980 |
| The node's CPU for a search with no erasures, writes included | 2.2 ms | 0.70 ms | 1.1 ms |
| `blocked` p99 | 31 ms | 46 ms | 46 ms |
| Last certificate, after the burst | 32 s | 55 s | 395 s |
| Last of 21,700 summaries, from the first erasure | 227 s | | 900 s |
| Chunks loaded a second | | 55,100 | 39,600 |
| Disk bytes a chunk, after loading | | 1,765 | 1,767 |
| Resident bytes a chunk: after loading; after a restart | not measured; 457 and 506 | 626; 467 | 1,804 (b) |
| One person: purge | 0.32 to 0.58 s | 0.05 to 0.08 s | |
| One person: verify | 0.88 to 1.1 s, and once 4.6 s | 0.12 to 0.17 s | |
| Restart, to the first answer, with training done | 294 s | 252 s | |
| Copying the replica to a new node | 445 s, to a folder on tmpfs | | |
| The tenant leaves: blocked, complete | 6 ms, 49 s, with two replicas | | |

(a) The machine's load average rose to 127 while this run waited for its certificates. No search failed, and nothing leaked
or was lost. It has not been repeated. (b) Measured before a change that leaves fewer holes in the index's memory.

The first column is the third's node, restarted, with the 18.1 million chunks that it then held. With 1,000 tenants, the one
person is of the largest, 2.2 million chunks. Resident bytes count every process, and the 1,000 MB are a limit on text and
vectors only.

The table is of a release with no index frames. With them, a slice of a million such chunks starts in 1.8 to 2.3 s, and one run
copied it in 23 s. For a full shard that extrapolates to a start of 30 to 38 s, and a copy of at least 170 s
([the journal](index-frames.md) has the method).

Limits that follow:

- **A vector search grows slower than its tenant, on one shard.** The index takes 0.14 ms for a million chunks and 0.8 ms for
  16.7 million ([journal](vector-index.md#the-index-of-020-by-itself)). Each shard of a spread tenant is searched in full, so spreading divides the
  wait and adds to the cost. Keyword and filtered searches grow in proportion.
- **Erasing one person writes little and reads more.** The purge writes 0.03 to 0.8 MB to disk, and verification reads 3 to
  24 MB of files, or 234 MB in the one slow case. Both also walk the tenant's index on that shard, in memory.
- **Background work gives way to searches,** down to an eighth of a core for each store process. With one store process
  and busy serving processes, certificates take minutes.
- **One call that reaches 100,000 records of a shard stops that store process for 0.2 to 0.3 s**, or 0.6 s if each record has a
  phrase to suggest. Both are from smaller tenants, of 4 and 1 million chunks.
- With a cold page cache and version 0.1.0, a search that read its vectors from disk took 12 to 15 ms longer than with a
  warm one. It reads as many chunks now.

## Thirty million tombstones

`python benchmarks/tombstones.py` erases them through the public API of one node, 10,000 a call, each to its certificate.
That took 27 minutes on a busy machine, with the data folder on tmpfs. A second node has the same records and no tombstones.

| | With 30 million | With none | Target |
| --- | --- | --- | --- |
| etcd's database, at its peak | 64 MB | | |
| etcd's folder, at the end | 212 MB | 128 MB | under 500 MB |
| Memory of etcd, the highest of 30 readings | 294 MB | 15 MB | under 500 MB |
| Memory of the node's own processes | 464 MB | 280 MB | under 1 GB |
| Disk: the log and its tombstones | 1.4 GB | | |
| Disk: erasures and their proofs | 3.7 GB | | |
| Start, after `kill -9` | 10.8 s | 10.1 s | seconds |
| CPU for a search | **66 us** | 62 us | within 5% |
| CPU to write a record of 4 chunks | 110 us | 90 us | |
| The oldest erasure's status, and its certificate | 7.8 ms, 5.1 ms | | they answer |
| A new node is ready; it answers for every erasure (version 0.1.0) | 8 minutes; 14 minutes | | |

Over 15 alternating rounds, the ratio of the two search costs had a median of 1.08 and quartiles of 1.05 and 1.11, which
misses the target. A search reads no tombstone, and version 0.1.0 gave 1.00; the cause is not known. The figures leave out
the page cache. They also predate the filter of up to 59 MB that each node keeps of its tombstones. With 30 million, it leaves one look-up
in 200 to the disk.

## Control nodes

[Up to nine nodes](../docs/majority.md#voters) run etcd and answer the freshness rounds. They hold replicas like any other. These figures are of
an earlier release, which had five.

| Cores, mean over the burst (measured) | Control node of 6 | Control node of 45 | Other node of 45 |
| --- | --- | --- | --- |
| Serving processes, which are the witnesses | 0.67 | 1.21 | 0.77 |
| etcd | 0.11 | 0.18 | |
| Log and coordinator | 0.07 | 0.14 | 0.10 |

The 45 machines made 24,500 rounds a second. A round asks three witnesses, and all five if one is slow, so each control
node answered at least 14,000 calls a second, for about 0.44 cores. The log took about 40 entries a second in the burst.

That run did not space out its rounds. Above 32 serving processes, each now waits between rounds so that the cluster makes
at most 16,000 a second: 8.4 ms at 45 machines, and never over 20 ms. Erasures and quiet processes do not wait. On five
local nodes spaced like 45, that saved 15% of a search's CPU and added 4.7 ms at the median
([journal](freshness.md#rounds-in-a-large-cluster)). On 45 machines, taking the spacing away changed neither.

| For each control node (extrapolated) | 120 nodes | 1,000 nodes |
| --- | --- | --- |
| Witness, at 30,000 searches a second in all | 0.3 cores | 0.6 cores |
| Witness, at 667 searches a second for each node, with three `workers` | 0.3 cores | 2.7 cores |
| etcd in a burst, if all that it adds is in feeding each node's watch | 0.4 cores | 2.7 cores |

There is never more than one round for a request, nor more than one at a time in a serving process. Beyond 800 serving
processes the load grows again, so at 1,000 busy nodes the control nodes need more cores and `workers`, and the other nodes should have as few `workers` as will do.

## Sizing for 2 billion chunks (extrapolated)

The target has 6 billion stored chunks. When a zone is lost, the other two make the third replicas again, so each
machine needs room for half as much again. The figures for each machine include that.

| | 384 dimensions | 768 dimensions |
| --- | --- | --- |
| Disk, bytes a stored chunk | 1,770 | 3,300 |
| Memory that is always needed, bytes a stored chunk | 630 | 830 |
| Memory with text and vectors resident too | 1,800 | 2,800 |
| In all: disk; least memory; all resident | 10.6 TB; 3.8 TB; 11 TB | 20 TB; 5.0 TB; 17 TB |
| Cores for 30,000 searches a second, resident and from disk | 100, 135 | 140, 215 |
| **45 machines**, each: cores, least memory, NVMe disk | 8, 160 GiB, 0.5 TB | 12, 200 GiB, 1 TB |
| **120 machines**, each | 4, 64 GiB, 0.2 TB | 6, 80 GiB, 0.35 TB |

- The bytes at 384 dimensions are the highest of the full-size shard. Those at 768 add the longer vector and its codes.
- A search of 8 million chunks, the size at which a tenant is spread, costs the index 0.44 ms at 384 dimensions. With Zipf
  tenants queried by size, the average search covers four shards and costs 1.4 ms. Reading from a warm page cache is assumed
  to add 0.3 ms for each shard, and 768 dimensions to double both. The cores above add the 56 that were measured.
- Machines are sized to be about 60% busy and 80% full with a zone lost. With the least memory, set `index_memory_mb` low.
  Vectors then come from a cold disk, which has not been measured at this rate of searches.

## What stands in the way of 2 billion chunks

It has not been run. With tiny chunks it should fit the 45 machines above, in under 500 core-hours. The figures for one node
are of `efface bench --stage load --chunks 8000000 --tenants 200 --dim 8 --words 0 --summaries-per-record 1`, with
`index_memory_mb=300`.

| Limit | Measured | At 2 billion chunks (extrapolated) |
| --- | --- | --- |
| Memory | 177 bytes a stored chunk, on one node | 1.06 TB of the machines' 1.55. There is no room to lose a zone |
| Disk | 95 bytes a stored chunk, on one node | 13 GB a machine |
| Loading | 1.07 million chunks a second | 31 minutes, or 210 core-hours with the generators |
| A tenant's summaries are all built on one core | 140 to 200 a second | 18 to 26 minutes for the largest tenant, or 180 core-hours at most. Four summaries a record do not fit |
| A tenant's first shard has an item for each record of the others that a client's artifact descends from | About 100 bytes of memory each | About 5 GB in one process, on a machine that is nearly full |
| Latency | Over its limits at 200 million | No better, as the large tenants span more shards |
