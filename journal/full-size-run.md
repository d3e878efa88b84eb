# The run on 45 machines: its questions and its size

This was written before the run, which uses [`benchmarks/large_run`](../docs/internals/large-run.md). It is run whether or not it can be valid.
We expect it not to be: the largest tenant's searches [lack CPU](full-cells.md). E marks an estimate.

## The questions

One machine has neither the disks nor the cores for these, and fewer than 45 have neither the target's fan-out nor its zones.

1. At 30,000 searches a second, which machines set the p99? Is it only the largest tenant's six, or also those whose hosts take their cores?
2. What does the burst of 8,000 cost when 45 nodes apply every entry and purge a snapshot, and how long is the tail from 90% to the last certificate?
3. Do the control log and the bucket stay calm through a restart and a lost zone? On 45 small machines both fell into overloads that they did not leave.
4. Does a node serve within 60 s of a kill, now that [each of its shards has a store](shards-in-a-row.md)?
5. Do two zones carry the load while the third is filled again, and do certificates come within 15 minutes?
6. What do the other tenants notice when a tenth of the data leaves?
7. What limits the load: the servers' cores, the one node that writes the recovery log, or the bucket?

## The bucket holds all the data

Our plan gave the bucket one machine, and took no snapshot. That was wrong. From seven nodes up every write has a [write backup](carbons.md), the cluster takes
snapshots by itself to bound those, and no setting turns either off. No large run had more than six nodes, so none had met this.

Nine local nodes loaded 9 million tiny chunks, once. The bucket's disk then held 100 bytes a chunk of write backups, and 107 of the snapshot. The backups began to go about a
minute after it was whole. So 2 billion chunks need 215 GB at rest and up to 415 during the load, and a machine has 24 GB free.

| Option | Verdict |
| --- | --- |
| One machine, and 100 million chunks | The fallback. It is a twentieth of the target |
| A build with no write backups | It would not be the product, and recovery records alone would take 10 to 17 GB |
| MinIO on 20 machines, each object on two, with no parity | Built first. It seems to have lost objects in a rehearsal (below) |
| **MinIO on 40 small machines, in sets of four with its default parity** | Chosen. They run nothing else |

Each request then takes several round trips between those machines, so `blocked` will probably miss 100 ms for that reason alone.

## The arithmetic

A server has 8 cores, 33 GB of memory and 24 GB of free disk. The figures a chunk are from [earlier cells](large-run.md), at 8 dimensions.

| | A chunk | 2 billion | 1 billion | There is |
| --- | --- | --- | --- | --- |
| A server's chunks | | 133 million | 67 million | |
| Its disk | 164 to 171 bytes | 22 to 23 GB | 11 GB | 24 GB |
| Its memory | 123 to 129 bytes | 17 GB | 9 GB | 33 GB |
| The bucket's disk, at most | 220 bytes (E) | 440 GB | 220 GB | 440 GB |
| Writing the records, with all cores busy | 3 × 74 µs on the nine local nodes | 21 min | 10 min | 360 cores |
| The same on cores that are half as fast (E) | | 41 min | 21 min | |
| The same, by the recovery log's pace (E) | 90 bytes | 25 min | 13 min | 30 writes of 4 MB a second |

The servers, six loaders of 8 cores, a judge of 4 and the bucket's 40 of 2 make 492 cores, or 8.2 core-hours a minute. So 900 core-hours last 110 minutes.
Starting takes 7 (E), summaries and settling 12, three rounds 8 each, the lost zone 21, and the results 3. With 8 minutes between the steps, that leaves 35 for the records.

**So 2 billion probably does not fit, and about 1 billion does.** The run begins with 2 billion, and its forecast decides after four minutes. If that stops it,
it begins again with as many as load in 25 minutes. The servers, shards, tenants, rates and burst stay. With 1 billion a server's files fit in its page cache, which flatters searches and starts.

The least that the searches could need is 21 of the 360 cores (E): 0.7 ms each, the goal for rows on disk. As measured in cells, 27,000 take 1.4 ms and 3,000 take 6.9,
which is 59 cores. A third of that falls on six machines.

## Settings that are not the defaults

| Setting | Why |
| --- | --- |
| `snapshot_interval_s=0`, `nightly_at=""` | Neither may fall into a round by chance. The cluster's own snapshots stay |
| `builtin_workers=true` | They make the summaries |
| `spread_at_chunks` at twice a shard | The loader spreads the tenants in advance |
| `workers=5`, `stores=8` | The largest tenant fills five serving processes, and each shard loads on its own thread |
| `index_memory_mb=1`, with 2 billion only | The compact index alone is over the default budget |

## The rehearsal

Seven nodes and two spares as processes, 12 shards, a million chunks, two loaders and MinIO as four processes went through the load and all four rounds, with `efface chaos` beside them.
Nothing leaked or was lost, and chaos passed. No round was valid: the cores were shared with far more work than they could do.

The restart and the lost zone were repeated with the default `evict_after_s`, and chaos passed again. During that lost zone the machine's load average passed 700, the bucket
did not answer for minutes, and 26 writes or erasures were never acknowledged. **The nodes then found the bundle's head "lost or an old copy",** took both snapshots for damaged, and mended
that by themselves. The bucket had no parity then, so an overwrite that reached only one of its two drives would lose the object. That is our guess, and it is not proved.
If the run shows the same with parity, suspect the product.

With parity, a start, a load that its forecast stopped, a second plan and its load went through. **The one round did not:** other work had saturated the machine's disk,
the bucket stopped answering, and we ended it. The load average reached 12,000 and fell as we stopped our programs, so it was probably MinIO's threads
waiting for the disk, as the 700 may have been. A slow disk under the bucket could do the same in the run.

Not rehearsed: a whole round with parity, 50,000 tenants, 45 nodes, 15 replacements at once, a bucket of 40, and anything across real links.
The table's states are the whole machine's, so on one machine they mean nothing, and only a test with made-up samples has checked them.
