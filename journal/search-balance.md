# Why searches failed at full size, and why they cost more there

## The problem

In `efface bench --dim 384 --rate 45000`, up to 0.048% of the streamed searches failed, and 0.0001% of those over plain HTTP. A streamed search also cost 107 to 124 µs there,
and 60 in a small cluster. The report now lists each cause of failure with its seconds, and says how many searches shared a round.

## What a search costs

Timers around each stage, in one serving process at 670 and at 6,000 searches a second, fit a simple sum. A beat costs about 0.9 ms however few searches it has.
Each streamed search adds 45 µs, of which a small index takes 19, and plain HTTP adds 20 more, mostly in Linux. The full-size index takes 28.

The beat is dear because it begins on cold caches. On this virtual machine, a walk through 400 KB took 5 ns a step, 17 ns after a scan of 5 MB, and 129 ns after a sleep of 5 ms.
By that sum, a node with 15,000 searches a second pays about 70 µs each on two processes, and 105 to 135 on eight.

**The guess that the full-size run used all eight was wrong.** Its rounds carry 42 to 52 searches, which fits three processes a node and predicts about 75 µs. A run of half the size on 14 cores cost 74.
What is left is a factor of about 1.4 on the 32-core machine. Shared cores and caches are the suspect, since one and the same cluster cost from 44 to 60 µs here as the host's other load changed. That was not isolated.

## The failures

All were 429 from one serving process, for a second or so. These causes were found by reading, and were cured first.

| Cause | Cure |
| --- | --- |
| A stream moved to another process only while it had no search under way. The streams of a full process always have one, so they stayed, and it refused searches beside idle siblings | The stream started no new search, and moved once the others were answered. This was replaced, see below |
| A process gave connections away only when the width grew. Twenty streams fall unevenly on three processes | One that is over 70% busy, and 15 points above the mean, gives some to emptier ones |
| A queue that had been late for 250 ms was cut, even while it shrank. A process at 85% needs over half a second to work off a stall of 100 ms | The queue is cut only if it has not shrunk by a tenth in that time |
| One process that looked saturated for 200 ms spread the searches over all processes for ten seconds | One saturated process adds one. All are used at once only if the mean is saturated |

**That was not enough.** On 32 cores, taking turns, where the second commit also has the changes of the index and others' changes of the store:

| | Before, streams | After, streams | After, plain HTTP | After, the help desk |
| --- | --- | --- | --- | --- |
| Failed searches | 26; 58 | **507**; 0 | 0 | 44 |
| Searches a CPU-second | 4,052; 4,256 | 4,060; 4,330 | 4,456 | 350 |
| A search, µs | 107; 112 | 102; 119 | 121 | 907 |
| Worst p99; `blocked` p99, ms | 85, 30; 77, 80 | 32, 53; 80, 77 | 48; 77 | 36; **144** |

So the failure was reproduced on a real node. Of three serving processes, the one that had all 3,500 searches a second was stopped for 7 ms in every 9, for four seconds. That showed three more causes.

- The stream waited for answers from the very process that was too slow to give them. It now moves at once, and takes its unanswered frames along in nameless memory. A search only reads, so it can begin again. This also removed the timers.
- Refusals began after 250 ms, and the balancer needs up to 400 ms to see a load. While a sibling has room, a queue now stands for a second before it is cut.
- Time in which a process gets no CPU from its host may not count as busy. The time for which its queue has had work now does.

| Of 35,000 searches in that test | Refused | p99 of the others, ms |
| --- | --- | --- |
| Before; the same over plain HTTP | 8,320 and 6,760; 8,310 | 43 to 58 |
| The first cures | 4,440 and 790 | 37 to 46 |
| The last two causes cured, but streams still drained | 4,950, 750 and 3,520 | 570 to 1,440 |
| All; the same over plain HTTP | 0 in three runs; 0 | 260 to 370 |

**What it costs.** Searches that used to be refused now wait, so such a second shows in the p99. A load that cannot move, such as other nodes' searches, is refused three quarters of a second later.
A long search loses its work when its stream moves. The last three cures have not been run at full size.

## The lean path

Authorising a token once for a batch, counting replies together and building a query in fewer calls gave 47.2, 54.9 and 54.1 → 44.3, 52.9 and 46.2 µs at 7,000 streamed searches a second.
At 670 a second over HTTP, 274 to 300 µs became 252 to 289, with a median latency of 5.3 to 5.9 ms on both sides. The new side of that pair also fetched codes without caching. The rest of the Python is flat:
no stage has more than 5 µs.
