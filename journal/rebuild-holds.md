# How long rebuilds are held

## The problem

Rebuilds waited for a second with no erasure, or for two minutes. That makes a burst rebuild each summary once. But one
erasure every 0.7 s never leaves such a second, so summaries were away for a minute on average, to save a few rebuilds a second.

## The rule

The hold is `(rebuilds asked for a second × erasures a second / 60)²` seconds, from 0.1 s to 120 s, with both rates taken
over about 2 s. While a purge runs, it is at least 0.1 s for each rebuild that is held. The rules for a quiet second and a
quiet tenant stay. Cost is counted in rebuilds: the rule does not know that one recipe is dearer than another.

Two others were dropped on paper. A budget of rebuilds a second is spent all through a burst, on rebuilds that are undone
at once. A hold for each summary, by how often it is reached, holds a roll-up for ever, since every erasure reaches it.

A job that has been let go now keeps its place when another erasure reaches it. Before, it was held again, for up to two
more minutes. And for a tenth of a hold's length after it, nothing is held, since a roll-up needs all its parents back at once.
A roll-up still cannot return while erasures reach its parents faster than the workers rebuild them.

## Measured

In the simulation, with 50 summaries, each person in one, and an erasure every 0.7 s, 35% were away on average and their
roll-up was there in 0 of 56 looks. With the rule it was 0.3%, and 49 of 56 (the divisor was 20 then).

The rest is `efface bench` on three nodes, two shards and four cores that others used too. CPU is that of all nodes from
the first erasure to the last rebuild, searches included, and is noisy.

| An erasure every 0.7 s, each in about 12 of 500 summaries; one run each | Away | Rebuilds a summary | CPU-seconds |
| --- | --- | --- | --- |
| Before | 65% | 1.0 | 79 |
| Divisor 20, the first guess | 8.9% | 2.9 | 75 |
| **Divisor 60** | 3.1% | 3.7 | 89 |

| `--scale 0.05 --burst-s 30` | Rebuilds a summary | Last one back after the burst, s | CPU-seconds |
| --- | --- | --- | --- |
| Before, three runs | 1.00 | 6, 5, 5 | 37.0, 38.7, 37.6 |
| Divisor 20, one run | 1.00 | 5 | 36.3 |
| **Divisor 60**, three runs | 1.03 | 5, 5, 6 | 36.2, 40.8, 45.8 |

Two of the last three used more CPU than any before. Their 26 more rebuilds explain about 0.2 s of that, and the rest is
unexplained; the machine's load average was near 80. The divisor was chosen on these two workloads.

The full reference burst was not run. The rule does little for its end, where rebuilds wait for the purge as they did, so
its last summary is probably still more than 20 s late.

## Opening each row once

A record is in four summaries, and the built-in workers share reads only within a batch of 32. Reading inputs was 56% of
the samples in a primary's builds. To see what a whole tenant in one batch would give, `BUILTIN_BATCH` was set to 1,024,
`BUILTIN_WORKERS` to 1, `BATCH_INPUTS` to 262,144, `BATCH_VECTOR_BYTES` to 64 MiB and `LOOKS_A_CALL` to 2,048. With 500
summaries over 25,000 records on one shard, alternating, in CPU-seconds of three nodes:

| | Batches of 32 | One batch |
| --- | --- | --- |
| Building all | 4.1, 3.6, 2.7 | 2.2, 1.5, 2.1 |
| Erasing 80 people, purging and rebuilding; mean of three each | 5.5, 3.4, 3.9 | 4.2, 3.6, 3.6 |

So it pays for builds, and by about a tenth of an erasure's whole work, which is within the noise. It is not in the product.
A batch of that size could outlast its leases when background work is paced to an eighth, it has steps that grow with the
batch, and outside workers, which lease job by job, would gain nothing.
