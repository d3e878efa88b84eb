# The baseline

The first working version is commit `72bb364`, tagged `baseline`. It passes the whole contract, and completes the reference
workload with no leak, no lost write and every erasure certified. Later versions are measured against it.

`efface bench --rate 60000 --calm-s 15` (4 million chunks of 64 dimensions), on an otherwise idle virtual machine with 32
AMD EPYC cores. Three runs each, alternating with commit `e71cff3`, which had the first round of speed work.

| | `baseline` | `e71cff3` |
| --- | --- | --- |
| Searches a server CPU-second, in the burst | 3,119, 3,116, 3,038 | 4,746, 4,708, 4,600 |
| The same with no erasures | 4,087, 4,213, 3,950 | 6,427, 5,984, 6,205 |
| Search p50 in the burst, ms | 3.4, 3.4, 3.9 | 5.3, 5.3, 5.4 |
| Worst 10 s window's p99, ms | 260, 116, 407 | 135, 599, 142 |
| Request to `blocked`, p50 ms | 13, 13, 13 | 27, 28, 28 |
| The same, p99 ms | 81, 71, 78 | 42, 42, 43 |
| Last certificate after the burst's end, s | 47, 47, 46 | 22, 20, 23 |
| Write p99, ms | 513, 769, 751 | 1,498, 1,452, 1,910 |
| Ingest, thousand chunks a second | 145, 176, 222 | 260, 178, 234 |
| Recall@10, large tenants | 0.98 | 0.98 |

**None of these six runs is valid:** each broke the limit of 50 ms on the worst window's p99. The gain was paid for in
median latency ([search-path.md](search-path.md), [control-log.md](control-log.md)) and in the slowest writes
([purge-batching.md](purge-batching.md)).

The bad window is probably the purge's. In a local run, a timer showed the log process stalling for about 100 ms in the
fsync of its checkpoint during the purge, and a round that needs the next entry would wait as long. No round was seen to
wait for that reason. A purge now puts the checkpoint off, and the next local runs had a worst window of 16 to 27 ms.

That was not the whole cause: on a machine like the one above, five of six runs still broke the limit afterwards.
[docs/performance.md](../docs/performance.md) has them.
