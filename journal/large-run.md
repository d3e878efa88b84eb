# Preparing the run of 2 billion chunks

**When this was written, no round on a machine's full share had been valid.** [Later cells](full-cells.md) have their own entry. [docs/large-run.md](../docs/internals/large-run.md) describes the script.
All figures are single runs on AMD EPYC virtual machines. Those with 133 million chunks are from a quiet one with 32 cores.

## One server's share

One node with 8 shards, 133 million chunks in 3,333 tenants, one summary a record, and `index_memory_mb=1`. A server has 34 GB of
memory and about 24 GB of free disk.

| | 16 dimensions, no index frames | 8 dimensions, text only in a record's first chunk, frames |
| --- | --- | --- |
| Memory; disk, GB | 17.0; 18.1 | 16.4; 21.9, with some summaries yet to be built |
| Bytes a chunk: memory; disk | 128; 136 | 123; 164 |
| The same as forecast after two minutes, GB | 18.5; 18.0 | 17.1; 22.3 |
| Chunks loaded a CPU-second, before summaries | 18,300 | 16,800 |
| Summaries | 231 s, 1,900 CPU-seconds | Not seen to end |
| From a kill to ready, s | **386, 463, and over 480** | **49**, on 8 cores, with the files in the page cache |

We had assumed that a start used index frames, but they began at 64 dimensions. With them, 16 dimensions take 203 bytes of disk a chunk,
which does not fit. Frames for every record with a short text broke four tests, since a small slice then opens a second segment. So only
slices of 200 items or more get them.

Narrower is not always cheaper. Near ties make a search read more rows from disk:

| One slice; dimensions | 4 | 6 | 8 | 16 |
| --- | --- | --- | --- | --- |
| Scan of 16 million chunks, µs | 1,264 | 72 | 56 | 231 |
| Rows read from disk at 12 million | | 159 | 50 | 44 |

## What the benchmark needed

- **No tables of records.** Owners and summaries come from a Feistel permutation. Choosing 48,000 victims among 2 billion chunks takes
  9.5 s and 715 MB. An affine map would be simpler, but its regular gaps would flatter any encoding of lineage.
- **One part judges each tenant's recall,** with fewer samples of the largest. The exact scan covers about 275 million chunks, at 0.5 µs each.
- **The nightly job makes the summaries of spread tenants.** Posted ones lie on the first shard, and on 8 shards they added 130 bytes of
  memory and 25 µs for each chunk. So 200 million chunks would not have fitted.
- **`--least-busy`.** Taking replicas in turn gives a slow node as many searches as there are connections to it. It is off by default,
  since with three nodes it would hide one node's stalls. Its gain was not measured.
- **`--other-jobs`.** A round waited for an empty job queue, which beside `efface chaos` never comes. It would have cost 15 minutes a
  round. `last_rebuild_s` can now be early, and so can the end of the time that is judged; the audit still demands each sampled summary.

## 15 nodes as processes

120 shards, 50,000 tenants and 4 million chunks on 20 cores, with the data in memory. The load was valid. Under 1,500 searches a second,
8,000 erasures, the largest tenant's leaving and `efface chaos`, all but 379 erasures were certified after 123 s. That round gave no verdict,
because of the wait for jobs. **The nodes used 16 cores before the burst began,** which we suspect of chaos's load and did not take apart. In
the round `zone`, `efface cluster replace` failed just after the loss, and the script now repeats it. Two members of etcd stopped with a fatal
error and were started again; the cause was not seen. Both have been explained since: [the command](bugs/replace_fails_after_zone_loss.md) and
[the members](bugs/joining_member_of_etcd_ends.md).

Six nodes on two crowded cores came through a lost zone and a rebuild, far over the limits on latency. Two sampled writes were not found in
time, which is unexplained. `efface chaos` reported a late write. The history suggests a false alarm: a try that timed out had landed, and its
repeat was told that version. The check now allows for that.

Later, with all 32 cores idle and no `efface chaos`, the same 15 nodes made the 50,000 tenants in 15 s. Two rounds then ran, once each, at
1,500 searches a second, and both were valid. The nodes still used 12 cores over the first, so chaos does not explain their cost.

| Round | Searches a CPU-second | Worst p99, ms | `blocked` p99, ms | Last certificate, s |
| --- | --- | --- | --- | --- |
| `leave` | 126 | 21 | 94 | 74 |
| `slow` | 122 | 42 | 95 | 102 |

### Late or lost

The two writes' report could not say what had happened. One search that got no answer for the client's whole patience counted as a write that never
became searchable, and so did a minute of partial replies. The check now goes on to a whole answer, and reports a write as late, as stored but not searchable,
as lost, or as never answered.

The rounds were repeated with six nodes on two cores that had other work too, 100,000 chunks, and `efface chaos` beside them. Neither found a write late or
lost, so the first report's cause stays unproved. About half of all searches failed, which makes unanswered searches the likely one.

| Round | Searches that failed | Searchable p99, s | Records read back | Lost |
| --- | --- | --- | --- | --- |
| `zone` | 57% | 13 | 47,577 | 0 |
| `rebuild` | 48% | 15 | 104,999 | 0 |

The rebuild took 1,392 s, and 37 of 200 erasures had no certificate at the audit. A third run froze all six nodes for 65 s, and lost none of 33,610 records.

## Known before the run

**A spare must have room for a whole shard,** although it takes only new writes at first. The servers' disks will be 90% full, so a node that
is away leaves its shards with no third disk, and their writes wait. The plan restarts and slows a node only after the largest tenant has
left, and adds the lost zone's replacements at once. This has been [mended since](cramped-spares.md).

## What only many machines can answer

1. Do searches stay under 50 ms when their 30 to 150 reads meet a page cache of 15 GB, for 10 GB of content among 22 GB of files?
2. Does the largest tenant's cell, with 1,000 searches of 8 shards a second on each machine, set the highest valid rate?
3. Is `blocked` under 100 ms with nine voters, tunnels and a bucket? No earlier run with a bucket was.
4. Does a restart still take under 60 s from a cold disk, and with the comparison with its peers?
5. Are 15 machines filled with 22 GB each, under load, in time for certificates within 15 minutes?
6. What does a burst cost when 45 nodes with 16 processes each apply every entry?
7. How fast do followers load, and how long do 50,000 tenants take when each node has its own cores?

Questions 1, 2, 4 and 7 are about one cell, and our one machine has no disk for three full replicas. So single cells come first, at a twelfth
of the price: one with 3,333 tenants, one that holds only two spread tenants, and the one at 384 dimensions. Questions 3, 5 and 6 need all 45
servers, and fewer cannot hold the 984 GB.

## Single cells

Three cells ran side by side on 18 machines with 85 cores. No round leaked or lost anything, and none was valid. Each row is one run.

| Cell and round | Build | Searches a CPU-second: calm; burst | Worst p99, ms | Failed | `blocked` p99, ms |
| --- | --- | --- | --- | --- | --- |
| 3,333 tenants, plain | 22178cd | 214; 201 | 115 | 0 | 56 |
| The same, one node restarted | Polling, all processes | 182; 131 | 69 | 0 | 97 |
| Two tenants, just after a start | Polling, all processes | 107; 148 | 1,605 | 5,087, all before the burst | 83 |
| 384 dimensions | 22178cd | 197; 146 | 2,142 | 9.2% | 109 |
| The same | Polling | 308; 183 | 203 | 0 | 89 |

One more round served only for a profile, and was stopped. A last round of each cell was started, but the machines were lost before we had
fetched its results. The backlog and the rebuild from a snapshot were not run.

- Question 1: **Searches do not stay under 50 ms.** They miss the page cache, and that path [cost 4.7 ms](cold-reads.md). A node also kept its searches on
  two of six processes at 120% each, since a thread's time did not count as load. With both changed, most 3 s windows have a p99 of 20 to 45 ms.
  The rest came while a node was starting, and in the last half minute before the certificates. We suspect that purges and verification take
  the disk and the page cache, which the pace of background work does not count. We did not confirm it.
- Question 2: **The cell of the largest tenants is the worst.** It needed 30 s after a start to catch up, and reached 470 ms while 18 of its 24 cores were busy.
  Its nightly job took over 11 minutes, since each shard posts one summary at a time. Posting several at once would change which ids a retry
  uses, so we left it.
- Question 4: **A restart takes 92 to 111 s,** against 49 s on faster cores with a warm cache.
- Question 7: A cell loads 138,000 chunks a second, so the whole cluster should load in about 17 minutes, and build its summaries in 5 to 12 more.

Questions 3, 5 and 6 stay open. We did not start the 45 machines: no cell was valid, there was time left for only one round, and the load
alone costs about 210 core-hours. Four more rehearsals on 15 crowded local nodes were not valid either ([log entries](log-entries.md)).

Before the next try, mend the end of `load`. It waits up to 600 s for nodes to use under a quarter of a core, and with 50,000 tenants they idled at 0.3.
