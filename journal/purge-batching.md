# Purging in batches

## The problem

A purge has a fixed cost for each tenant that it touches: syncs, a sweep of the index, and a verification that reads every
slot table. A burst touches nearly every tenant in any few seconds, so each pass pays nearly all of that again.

## The rule

A pass starts when erasures pause for half a second, or when one has waited `purge_interval_s`. So a lone erasure completes
in about a second whatever the setting, and the setting matters only in a burst. The default went from 30 s to 120 s, so
that a burst of a minute is one pass.

Rebuilds wait while their process purges. Before that, the two ran together and rebuilding took about half of a store's
samples. With both changes and twice the store processes, the last certificate came 11 s after the burst in place of 24 s (2
million chunks, one run each, a busy machine), and the last summary no later.

## Every 3 s against one pass

`efface bench --scale 0.25 --rate 40000 --burst-s 30 --set purge_interval_s=P`, alternating, three runs each. One of each
timed out. **All were overloaded before the burst began, and none is valid,** so they say nothing of search latency. That
machine served under 4,000 searches a CPU-second with no erasures, and the cause was not found.

| | 3 s | 120 s |
| --- | --- | --- |
| Searches a CPU-second in the burst, over the calm figure | 2,136 / 3,956; 2,102 / 3,868 | 2,717 / 3,602; 2,637 / 3,323 |
| Last certificate after the burst | 3 s; 3 s | 8 s; 8 s |
| Bytes written for each byte erased | 1.34 | 1.14 |
| Write p99 | 372 ms; 395 ms | 434 ms; 927 ms |

## What it costs

The one pass is a storm of syncs. Write p99 went from 0.5-0.8 s to 1.5-1.9 s ([baseline.md](baseline.md)), and on a machine
with little CPU to spare, search p99 breaks its limit in that window. Purges take turns with other work inside a process,
but nothing paces them across processes. That is the next thing to build.
