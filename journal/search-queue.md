# One queue for searches

## The problem

A serving process had a queue for its own clients and another for other nodes. Each took slices of the loop without knowing of the
other, and the first counted searches and not their cost. Its fairness began only after a search had waited 25 ms and was about to be
refused, so a small tenant's p99 followed a large one's load. Searches that had waited for the gate, and second rounds, went past both.

## Options

| Option | Verdict |
| --- | --- |
| First come, first served, with refusal on arrival | Built in commit 9481f4a. A small tenant still waits behind whatever was admitted, up to 20 ms of work |
| Round robin over tenants | Not built. Beside 30 tenants with searches of 3 ms, a turn comes every 90 ms |
| Weighted fair queueing on measured time | Chosen. On a test's clock, a small tenant waits under 6 ms beside 1 or 30 tenants that ask for twice the capacity |
| Long searches as steps in the same queue | Not built. With no pin held between steps, a search could see both versions of a replaced record. They keep their thread, and its own line |

Only a batch's whole time is known. A tenant whose batch ran over is therefore searched alone until its cost is measured, and stays
alone while that is over 0.3 ms. Filters, long texts and deep searches always run alone. A tenant that has been quiet starts 10 ms ahead,
so that a few searches sent together are not spread over as many rounds of the busy tenants.

The heap took 3.4% of a streamed search. A lot that fits one batch on an idle process now skips it.

## What the lean loop gained

Nothing that could be measured over plain HTTP. The guess, from a trial patch, was 14%. That patch skipped the cache, the queue and the
general decoding, and kept a second copy of the gate's rule. Here the gate is asked once for each shard and batch, and a new query
skips the cache's look-up by a cheap hint (the look-up and its loop had 7% of the profile). But each search is now an object in a queue, and is timed.

`experiments/benchmarks/search_path.py`, 60,000 chunks of 384 dimensions, all searches to one of three nodes. Both clusters ran at once on two cores
of a machine at a load of about 50. Serving CPU in µs a search, every run. The new side also had other changes of the index.

| Searches a second | Before | After | p50, ms |
| --- | --- | --- | --- |
| 670 | 307, 275, 270 | 333, 309, 306 | 5.8-6.2 → 5.6-6.0 |
| 1,500 | 109, 124, 135 | 99, 114, 119 | 5.2-5.8 → 7.2-8.0 |
| 4,000 | 82, 85, 92 | 82, 86, 99 | 7.4-9.9 → 8.2-8.8 |
| 4,000 on [streams](search-stream.md), run alone | | 60, 60, 62 | 8.8-8.9 |

The gain at 1,500 is that of longer beats. At 670 the new side is 9 to 13% dearer. The queue has 3.5% of its profile, and the rest is
spread thinly. Before the index's last changes that loss was 2 to 7%.

Without sockets and with warm caches, all the Python of a search and a tiny scan take 11 to 13 µs, so
there was little to remove. At 670 a second a beat holds four searches and costs about 0.9 ms: `perf` gives 56% to the interpreter, in about
95 functions that each run on cold caches, 22% to Linux and 9% to the index. The witness's side is 0.02 core of the 0.15. One turn of the loop
was taken out of a round, with no visible effect. Only fewer beats would lower that CPU, and they would raise the latency, so neither fell.

## Longer beats

Beats of 12 ms from 4,000 searches a second were tried first. A full-size run then had a worst p99 of 52 ms and a `blocked` p99 of 93 ms,
against 46 and 60 before. Beats now grow from 6 ms at 830 searches a second to 10 ms at 1,400, and fall back to 6 ms for a second whenever a search
has taken over 20 ms since it was read, or an erasure over 70. Under load, longer beats cost every request about 2 ms at the median.

`efface bench --dim 384 --rate 15000` at full size on 14 cores, one run each. The runs were an hour apart, with other changes in between.

| | Serving cores when calm | Serving CPU-s of the burst | Worst p99; `blocked` p99, ms |
| --- | --- | --- | --- |
| Before | 1.67 | 87 | 46; 60 |
| Streams, with beats of 12 ms | 1.37 | 44 | 52; 93 |
| Plain HTTP, with beats of up to 10 ms, while simulations shared the cores | 1.67 | 69 | 36; 113 |

Neither of the last two was valid. The rule for slow erasures came after them, and has not been timed. In the last burst, the handler of
erasures and the polling of the gate each had 0.3% of a serving process's profile, so neither was changed.

## Forwarding

The plain searches of one turn of the loop go to another node in one call, after the round, and enter its index together. The callee
answers with those that are done within 10 ms, and the rest are sent again singly. So a tenant that waits for the gate holds up no other,
and errors keep their causes. Each search still has its own hedging, which keeps that rule in one place.

The first version gave no gain: 243, 256 and 259 µs before, and 275, 268 and 247 after, at 1,500 a second on five starved nodes. Each search
chose the next replica in turn, so a beat still made a call to every node, and the callee searched them singly. A search now joins a call that is about to leave.
That gave 280, 290 and 240 → 252, 249 and 233. It spreads the work less evenly: one callee had 0.07 core, and the others 0.02 to 0.03.
