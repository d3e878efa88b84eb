# Choosing a node, and asking a second

## The problem

With one node of three running a fifth of the time, 42% of all searches timed out, and `blocked` took 8 s. The other two nodes were sound.
The client took the nodes in turn whatever their latency, counted a 503 as a sign of health, and let all nodes and all kinds of call share 128 turns.
The slow node's calls filled those turns, so erasures waited behind searches for a node that they did not need.

## Decisions

The rules for choosing and hedging are those of [an earlier attempt](not-landed/hedging.md), which has the options that lost and the reasons for the constants.
These things differ from it.

- **Erasures have a lane of their own.** There they shared one with scans, previews and long polls, any of which can fill it.
- **A node with 32 calls of one lane under way gets no more while another has fewer.** Writes choose their node by the time of probes, and a node
  with a stuck disk answers probes at once. So it would have collected every turn of the writes.
- **A 429 is no sample.** A node that sheds load answers fastest of all, and would have drawn more of it.
- **Routes are still asked for,** and that question is hedged like any read. Routes in a header of search replies would save one call a minute for each
  tenant, but a client that only writes would learn none.
- **A caller's own time limit blames no node,** and neither does a kept connection that was closed.

## Measured

`benchmarks/sick_ward.py --node 2 --sick-s 15 --chunks 20000 -- --rate 600 --write-rate 400 --erasure-rate 5`: three nodes with TLS. The nodes were the same
on both sides, and `--python` chose the client. Old and new ran alternately, three times each. The nodes and the load shared **two cores of a crowded machine**,
so the figures show only large differences. Every answer was right in all 36 runs. Times are in ms, from 5 s after the onset.

| Sickness | Search p99: old | new | Failed or over 0.5 s, %: old | new | The new runs' own lag, p99 |
| --- | --- | --- | --- | --- | --- |
| None | 85; 86; 41 | 525; 99; 69 | 0; 0; 0 | 0.76; 0; 0 | 392; 35; 28 |
| Runs a fifth of the time | 2,537; 3,193; 3,163 | 40; 72; 53 | 37; 27; 44 | 0; 0; 0 | 12; 32; 15 |
| 200 ms late | 4,045; 1,644; 3,390 | 77; 49; 302 | 48; 40; 48 | 0.2; 0; 0.13 | 14; 8; 212 |
| Down 3 s in 6 | 1,344; 2,969; 508 | 194; 150; 45 | 9; 53; 1.7 | 0.38; 0.01; 0.37 | 106; 29; 10 |
| 100 IOPS | 97; 1,216; 863 | 40; 442; 842 | 0; 4.6; 5.1 | 0; 0.19; 8.5 | 10; 353; 822 |
| 20% loss | 600; 885; 1,263 | 970; 1,811; 294 | 1.6; 5.1; 17 | 5.1; 18; 0.04 | 341; 920; 177 |

Lag is how late the script began its searches. In the last two rows it was large on both sides, so they show no gain.

With the node that runs a fifth of the time, `blocked` p99 fell from 3.4 to 5.5 s to 0.3 to 0.9 s. With the late node it stayed at about 10 s, and writes took over a second
with every sickness. The client cannot mend those: the slow node still leads shards and appends to the log.

**Tests.** `tests/client/test_hedging.py`
