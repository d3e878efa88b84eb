# Why searches failed at full size, and why they cost more there

## The problem

In `efface bench --dim 384 --rate 45000`, up to 0.048% of the streamed searches failed, and 0.0001% of those over plain HTTP. A streamed search also cost 107 to 124 µs there,
and 60 in a small cluster. The report now lists each cause of failure with its seconds, and says how many searches shared a round.

## What a search costs

Timers around each stage, in one serving process at 670 and at 6,000 searches a second, fit a simple sum. A beat costs about 0.9 ms however few searches it has.
Each streamed search adds 45 µs, of which a small index takes 19, and plain HTTP adds 20 more, mostly in Linux. The full-size index takes 28.

The beat is dear because it begins on cold caches. On this virtual machine, a walk through 400 KB took 5 ns a step, 17 ns after a scan of 5 MB, and 129 ns after a sleep of 5 ms.
So the number of processes that beat decides the cost. By that sum, a node with 15,000 searches a second pays about 70 µs each on two processes, and 105 to 135 on eight.

## The causes

Each was found by reading, and each has a test.

| Cause | Cure |
| --- | --- |
| A stream moved to another process only while it had no search under way. The streams of a full process always have one, so they stayed, and it refused searches beside idle siblings | A stream that is to move starts no new search, and takes its unread bytes along. If a long search holds it for 50 ms, it goes on where it is |
| A process gave connections away only when the width grew. Twenty streams fall unevenly on three processes | One that is over 70% busy, and 15 points above the mean, gives some to emptier ones |
| A queue that had been late for 250 ms was cut, even while it shrank. A process at 85% needs over half a second to work off a stall of 100 ms | The queue is cut only if it has not shrunk by a tenth in that time |
| One process that looked saturated for 200 ms, as after any stall, spread the searches over all processes for ten seconds. The worst look of those seconds then set the new width | The width goes by the mean of the processes, and passes over the worst look in eight |

A sudden load that saturates all the processes in use still gets every process at once.

## The lean path

Authorising a token once for a batch, counting replies together and building a query in fewer calls gave 47.2, 54.9 and 54.1 → 44.3, 52.9 and 46.2 µs at 7,000 streamed searches a second.
At 670 a second over HTTP, 274 to 300 µs became 252 to 289, with a median latency of 5.3 to 5.9 ms on both sides. The new side of that pair also fetched codes without caching. The rest of the Python is flat:
no stage has more than 5 µs.
