# Choosing a node, and asking a second

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.

## The problem
With one node late or cut off from its peers, 7 to 13% of all searches took over 0.5 s, although the other nodes answered in 28 to 161 ms.
The client took nodes in turn and counted a 503 as a sign of health. Servers hedged after a fixed 150 ms: too late for a search, and so soon
for a heavy preview that it stalled all three replicas.

## Decisions
The client, the servers and the benchmark's generator share `base/latency.py`.

- **Turns, with a steep fall.** A node within 15% and 5 ms of the best gets its full share, and a slower one that ratio to the twelfth power. Always
  taking the best would send all calls to one node, and then all to another. The better of two random nodes would send a third of them
  to a far zone. Neither was built. With zones 30 ms apart, the near one gets over 98%, with no setting that names a zone.
- **A late call takes its node out at once,** until a probe or a reply comes. A silent node gives no samples, so a mean alone learns nothing.
- **The hedge comes at the node's 99th percentile,** tracked by one step up or down for each reply, and at least 20 ms. A node cannot raise that above
  every other's. Hedges may be a tenth of the calls, plus savings for those under way when a node falls silent.
- **A hedge can only supply an answer.** Time-outs, failures and retries still follow the first try. So one piece of code serves both the blocking
  and the asynchronous client, and the retry rules did not change.
- **Writes and erasures are not hedged,** since two copies do the work twice. They choose by the time of probes.
- **A heavy read goes to a second replica only if the first's node is silent or sick.**
- **Routes come with replies.** The client had asked after eight calls, and each minute. Now a node that passes a search on names the tenant's nodes
  in a header, which costs a search that arrives at the right node nothing. A client that only writes or gets learns no routes.

## What failed
- **A lost shard starved the other tenants.** On six machines with one shard of eight down, the median of all searches was 4.8 s, and half failed. The
  lost shard's calls held all 128 turns, and their time-outs had every node shunned. Failing tenants now share 32 turns of their own, and a read's
  time-out shuns only a node that is silent. A test with scripted nodes shows it; the six machines were not measured again for this.
- **A cold client put itself a second behind.** At 2,000 searches a second it opened 180 to 210 TLS connections, at about 4 ms of its own CPU each, and the
  first searches took 540 to 730 ms. With dials paid for by the loop's spare time it opens 27 to 69, and they took 112, 128 and 845 ms.

## Measured
`benchmarks/sick_ward.py`: three nodes, TLS, 500 to 1,000 searches a second with writes and erasures, on four cores of a host at a load average of 12 to 50.
One run each, of 15 s. Search p99 in ms from 5 s after the onset, and the share of all that failed or took over 0.5 s.

| Sickness | The client | HAProxy, with `/readyz` | nginx, which does not ask it |
| --- | --- | --- | --- |
| 100 IOPS | 13; 0 | 15; 0 | 13; 0 |
| 1 MiB/s | 15; 0, and 155; 0 | | |
| 20% loss | 17; 0, and 481; 0.41%, and 13; 0 | 21; 0.08% | 300; 0.44% |
| 200 ms late | 12; 0.12% | 19; 0.01% | 404; 0.44% |
| 10 Mbit/s | 76; 0, and 67; 0 | | |
| Down 3 s in 6 | 15; 0 | | |
| Starved | 19; 0, and 315; 0, and 14; 0 | | |

The runs with 155, 481 and 315 ms were made together, at a load average of 48. The script did not yet record its own lag, so the host is only the likely cause.
The free nginx has no active checks, and goes on giving a late node a call whenever it has the fewest open.

The last run, at 4cf0903 and a load average of 41, had no search that failed or took over 0.5 s, and named no sound node. In ms:

| Sickness | Search p99 | The script's own lag | `blocked` p99 | Write p99 | Named after, s |
| --- | --- | --- | --- | --- | --- |
| 100 IOPS | 14 | 3 | **120** | 92 | 1.7 |
| 1 MiB/s | **131** | 42 | 47 | 96 | 3.4 |
| 20% loss | 16 | 4 | 55 | 53 | 2.9 |
| 200 ms late | 25 | 8 | 54 | 57 | 2.2 |
| 10 Mbit/s | 31 | 10 | 59 | 89 | 2.5 |
| Down 3 s in 6 | 15 | 3 | 46 | 54 | 2.3 |
| Starved | 18 | 5 | 48 | 59 | 2.5 |

With zones 30 ms apart, the median search took 38 ms against about 6 with none: 1.27 round trips, of which the distance added 1.07. Its p99 was 70 ms.

**Cost.** In `efface bench` at 5,000 searches a second on a crowded host, 794 of 210,000 searches were hedged (0.4%). The client's own CPU for an empty
search rose from 46, 48 and 54 µs to 65, 62 and 71.

## A lost shard made sound nodes look slow

The test of a lost shard failed once in a whole run, and in 2 of 16 runs on crowded cores: every search of a sound tenant went to one node.
The lost tenant's time-outs had counted as half a second against each node, and the first to answer anything then took all
calls until the others' trials. A failure now counts against a node only while its tenant is not known to fail everywhere.
