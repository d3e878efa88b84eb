# Searches at low rates

## The problem

A machine at the target gets 670 searches a second. The index needs about 25 µs for each, and reading and answering about 30 more, so
the roofline is near 55 µs. With four serving processes a node, a search cost 690 to 820 µs.

**Method.** `experiments/benchmarks/search_path.py`, three nodes on four cores, 400,000 chunks of 384 dimensions, 670 searches a second a node.
Figures are the CPU of all serving processes, idle ones too. The machine was crowded: the same code gave 204, 259 and 368 µs within three
minutes. So only neighbours in a table compare, and the aim of 130 µs was not seen.

## Searches were never gathered

[Gathering](search-path.md#few-busy-processes) should have put them on one process, and stopped at three or four. A process with 170 searches a second
is woken for each, and runs a round for each. The rule took all that time for the cost of the searches, judged them dear, halved its fill,
and so kept them spread. Being spread was its own evidence.

Now a process also reports the time that searches spend in its queue, and only that says whether they are dear. With that alone, a crowded
machine still stayed spread, since each wake-up also waits for a CPU. So a process with too few searches to batch has up to 1.5 ms of each
counted as overhead. It is a bound, and not all of its time, so that processes which an import fills are not taken for empty.

| | µs a search | p50; p99, ms |
| --- | --- | --- |
| Spread | 698, 690, 821 | 4.7; 32, 4.9; 34, 2.4; 21 |
| Gathered | 259, 204, 368 | 6.9; 18, 6.4; 15, 8.9; 48 |

## Longer intervals for small batches

A gathered process pays about 1 ms for a batch of seven. `perf` gave 56% to the interpreter, 20% to Linux and 10% to the index, and no Python function stood out:
after 10 ms asleep, everything misses the caches. So the interval now grows until a batch has twelve, up to 16 ms. Above 1,200 searches a second
nothing changes, and a slow search or erasure still cuts it to 6 ms. Alternating runs:

| Clients have connections for | Up to 10 ms: µs; p50; p99 | Up to 16 ms |
| --- | --- | --- |
| 100 ms of searches | 341; 7.3; 31 | 226; 9.7; 25 |
| | 278; 7.3; 25 | 201; 9.6; 25 |
| | 286; 7.5; 27 | 276; 8.9; 38 |
| 25 ms | 307; 7.3; 27 | 272; 8.0; 26 |

A batch may take only half of the connections, so clients with few gain little.

## A sudden rise

Gathering had a price. When one node went from 670 to 16,000 searches a second, the p99 of the next three seconds was 177 and 93 ms. From 100 a second, where
searches are still spread, it was 22 and 26. The lone process spread them only at its next look, up to 200 ms later. Now it counts arrivals over
20 ms, and spreads them at once if they would fill it. Its own busy share over so short a time would mistake every stall for a rise.

| That rise, in alternating runs | p99, ms |
| --- | --- |
| Gathered, and waiting for the next look | 199, 168, 389 |
| Gathered, and counting arrivals | 88, 43, 30 |
| Never gathered | 43, 41, 42 |

Six more runs, of the last two kinds, fell in a time when the processes got half a core each. All shed load, with a p99 of 122 to 395 ms.

## Idle processes

An idle serving process woke 15 times a second, for 4.4 ms. Its readiness probe now runs once a second while all is well, its timers
share ticks, and it reads its siblings' loads only when it has something to give them. That leaves 11 wake-ups and 3.0 ms.

## What stands in the way

With all of this, three last runs gave 248, 223 and 249 µs, at a p99 under 20 ms. Of about 210 µs in the profiled run, a witness in an otherwise idle process takes 20, other idle time 15, and the asker's side of the round about 35. Four fifths of that last is
the one `send`, which wakes another core of a virtual machine. The rest is the usual path, on cold caches.

| Option, not built | Why not |
| --- | --- |
| Rounds with no future, timer or extra turn of the loop | Each is about 1% in the profile. |
| Ask the process that searches anyway | Where the kernel happened to choose it, it saved about 10 µs. It needs a port of its own, a round would wait behind that process's searches, and in a large cluster one process would answer all. |
| Read the witness's reply at the next batch | It saves one wake-up of three, and adds a whole interval to every search. |
| Batches at the same instants on all nodes | It helps only together with the second. |
