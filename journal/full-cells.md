# Full cells, on one machine and on several

**A cell of 100 million chunks is valid on one machine. No round on separate machines, of four cores or of eight, was valid, so the run of 2 billion was not bought.**
No round that ended leaked or lost anything. All used [`benchmarks/large_run`](../docs/internals/large-run.md), with TLS, MinIO and `index_memory_mb=1`. Each row is one round.

## On one machine

Three nodes shared 32 fast cores at 96fb5712, with 8 dimensions, 3,333 tenants, 2,000 searches a second, 533 erasures, and `efface chaos` beside them.
Light other work ran too. The load took 761 s, and the summaries 101 more.

| Round | Worst p99, ms | `blocked` p99, ms | A search, ms of CPU | Last certificate, s | Valid |
| --- | --- | --- | --- | --- | --- |
| Plain | 30 | 62 | 2.2 | 86 | yes |
| Plain | 32 | 66 | 2.1 | 82 | yes |
| Plain | 36 | 67 | 2.2 | 81 | yes |
| A node is killed, and is ready after 51 s | 1,227 | 97 | | 108 | no |

Small trials had promised under a millisecond. A node has 12,400 files, a process kept 2,500 open, and each other one sent its search to a thread
([the cure](fewer-reads.md)). In the last round the generator could use a node that was still loading, which may be the whole cause.

## The questions for separate machines

One machine cannot answer these. Its three nodes share a page cache that holds all their files, their links are loopback, and its disk has no
room for a second cell.

1. The largest tenant fills two cells and gets 3,000 searches a second, each of which asks both. Do they stay under 50 ms across real links, on
   machines of four cores whose files do not fit in the page cache? That takes six servers, with 200 million chunks in one tenant.
2. Does a cell of many tenants, on three such machines, stay valid, and serve again within 60 s of a kill?
3. Is a cell at 384 dimensions valid with three times more data than memory, and what does a search cost there?

Each cluster has one more machine for its load, its judge and its bucket.

Machines of four cores could not carry the largest tenant (below). That left one more question: can six of eight cores, whose memory also
holds their files?

## What they showed

The machines were virtual, with processors half as fast as the one above, and round trips of 2 to 6 ms through tunnels on their own cores.
**Their hosts took between none and half of a machine's cores, changing by the minute.** "Stolen" is the most that one server lost, as a mean over 40 s.
`efface chaos` did not run: it needs eight shards, and these cells have six. The data was loaded by 96fb5712.

### Many tenants: 100 million chunks, 1,500 searches a second, three machines of four cores

| Build | Worst p99, ms | `blocked` p99, ms | A search, ms of CPU | Disk reads a search | Stolen |
| --- | --- | --- | --- | --- | --- |
| de64ac53 | 135 | 97 | 1.8 | 23 | 0.4 |
| 2446c54d, just after all three had started | 73 | 112 | | 21 | 0.5 |
| 2446c54d | 100 | 147 | 1.4 | 23 | 0.4 |
| The same, while one node is killed and takes 73 s to be ready | 67 | 75 | 1.1 | 21 | 0.1 |
| 2446c54d | 53 | 93 | 1.4 | 21 | 0.2 |
| Shortly after 12211b96, and soon after a start | 65 | 102 | 1.9 | 17 | 0.9 |
| The same | 238 | 145 | 2.1 | 14 | 1.0 |
| The same | 273 | 146 | 2.0 | | not read |

Only the last had failed searches, 0.03%. The p50 was 15 to 22 ms, of which a batch's wait and the links are most. The slow seconds came in two ways:

- **With the verification.** In the first round, nearly every second of it had a p99 over 50 ms. It reads through the page cache, which is a quarter of the data here.
  Its read-ahead has since been cut (b59cecf9), which no round here tried.
- **Singly, at no phase.** We sampled the serving processes: they had no major faults, and hardly waited in the kernel. We suspect the hosts, and could not prove it.

**The last build was worse in two rounds of three.** More was stolen then, so this does not show whether the build or the hosts did it.

A start took 67 to 89 s on these cores, [with frames as columns](columns-at-a-start.md), against a limit of 60. For a minute after it the stores use most of the machine.

### The largest tenant: 200 million chunks on 12 shards, six machines

| Cores; searches a second | Served | Worst p99, ms | A search, ms of CPU | Disk reads a search | Stolen |
| --- | --- | --- | --- | --- | --- |
| 4; 3,000 | 44% | 2,390 | 6.6 | about 135 | 0.5 |
| 4; 750 | 98% | 2,438 | 8.7 | about 110 | 2.0 |

Both are of 503e0cb5. Among 200 million vectors of 8 dimensions, a code's error is larger than the distance between neighbours, so a search must read
five times the rows that it does in a small tenant. That is a fault of the stand-in data. Finer codes for it [were built](fewer-reads.md), and left out
since no real model is so narrow. With 12 dimensions, a replay read 41 rows on a node for 67.

**On six machines of eight cores, the one round gave no verdict.** It was ended 420 s after the first erasure, with all 800 erasures still open, after 17 failovers.
The hosts took 2 to 4 cores from each of three machines, and on two of those a disk read took 50 to 150 ms. One node still reported that it had been finding a
primary for a shard for over 60 s. Whether that was only its disk is not known. The load was no quicker than on four cores: it took 41 minutes, and used 15 cores of 48.

The nightly job posted one summary at a time, and would have taken 25 minutes for this tenant. With up to sixteen in a call, it made 620 a second for 167.

### 384 dimensions: 8 million chunks, 16.6 GB on 5.5 GB of memory, 1,500 searches a second

| Build | Worst p99, ms | Failed | A search, ms of CPU | Stolen |
| --- | --- | --- | --- | --- |
| 96fb5712 | 2,163; 2,185 | 13%; 18% | 2.4; 2.0 | not read; 2.0 |
| The same, with more connections | 357 | 0.06% | 2.3 | not read |
| de64ac53, just after a start | 182 | none to speak of | | 2.0 |

The first row was mostly the generator's fault. It had 37 connections, so a mean of 25 ms closed its loop, and searches timed out in its own queue.
A direct read costs 27 µs of CPU in these machines' kernel, and a search made 25 to 30. **That alone is the goal of 0.7 ms.**

## What a run of 2 billion chunks would meet

- A cell loads in 30 to 38 minutes on four cores, and its summaries take 10 more.
- MinIO used two thirds of a core for two loading cells, so twenty need all of a machine of eight. It kept deleted objects for five minutes, and held 3.1 GB after a third
  of the load. The script now has it drop them after 10 s.
- With 60 machines, some would always be losing cores to their hosts, and a tenth of all searches need six particular ones.

## One more attempt with the largest tenant

The questions, written before the run:

1. Do six machines of eight cores, with 200 million chunks of 12 dimensions in one tenant, stay valid at 3,000 searches a second through a burst of 800 erasures?
2. Beside two very slow disks, no erasure was complete after seven minutes, and a node kept looking for a shard's primary. Is that a stall of ours?

The first round has no `efface chaos` beside it, like the earlier ones. A restart and two capped disks follow if there is time.

### The answer to the first is no

The build was 34d4744b, with `workers=5`, `stores=6`, `evict_after_s=120` and 200 chunks written a second. One machine of eight cores made the load, and the judge and the bucket had two each.
Before the load we kept all cores busy for 15 s and timed the disks. One server lost 0.5 cores and the others at most 0.1, and a read took at most 0.3 ms at p99, so none was replaced.
**That test foretold little:** in the first two minutes of the load, four servers lost 1 to 2 cores each. The load took 27 minutes and the summaries 8. It all cost 66 core-hours.

| Round | Served a second | Worst p99, ms | Failed | `blocked` p99, ms | Last certificate, s | A search, ms of CPU | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Plain | 2,910 | 784 | 1.6% | 149 | 181 | 6.9 | 2.7 |
| A node is killed, and is ready after 122 s | 2,432 | 2,366 | 14% | 185 | 166 | 6.2 | 3.5 |
| Two disks have 200 IOPS for the first 690 s | 1,084 | 4,090 | 54% | 326 | about 1,000 | 7.7 | 5.0 |

None was valid. None leaked or lost anything, but the third's audit came before its certificates, so those were not verified. In the second a profiler ran on two servers for up to 14 s, from just before the kill.

**The hosts are not the whole cause.** Before the first burst began, searches already had a p50 of 42 ms and a p99 of 94, and the serving processes used 21 cores.

- **Twelve dimensions bought nothing that we could see.** A search cost 6.9 ms, for 6.6 with eight on the smaller machines. We had blamed the rows that it reads, and those took about a seventh of a serving process's time.
  Half went to the kernel's scan of the lists. That is from one profile of 10 s, on one process. We did not count the rows scanned. Recall was 0.975 to 1.0, so a shorter scan is the first thing to try.
- **Nor was it the page cache.** Five servers began with most of their files out of it, and made 10,000 to 18,000 reads a second. The sixth made next to none, and used 4.4 cores where they used 3.3 to 5.5.

In the full run each of these six machines would have the same searches, so it would miss in the same way.

### The answer to the second is partly

With two disks capped, no erasure was complete after 690 s, as before. No node reported looking for a primary, so that part was not seen again.

- The two slow nodes held the same six shards, which left each with one sound replica. A slow one must then stay in sync, and may not delete its copy until spares are whole.
- The sound node took those shards' searches, and a copy gives way to searches. The spares got 10,000 to 20,000 chunks a second in all, of the 100 million that each lacked.
  They had room for only two shards anyway: these disks had 6.5 GB free, and the sizing asks for half as much again as the data.
- After about 390 s one slow node's shards were assigned to another, and later the other's. So the erasures also waited for those copies, and lifting the caps did not end the wait.
- Once the load stopped at 900 s, the copies ran at about 300,000 chunks a second, and the shards for which there was no room went back. All 800 erasures were complete within two more minutes, with no operator.

So this was no deadlock. But under that load it would have lasted for hours, and we left it so: a copy that did not give way would fail still more searches.
The simulation showed [a true stall](bugs/slow_node_owes_again.md) beside two slow disks, which is mended. This run did not have that fix, and would not have gained by it, since its shards had too few whole replicas for any to be deleted.
