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

## What it costs

The one pass is a storm of syncs. Write p99 went from 0.5-0.8 s to 1.5-1.9 s ([baseline.md](baseline.md)), and on a machine
with little CPU to spare, search p99 breaks its limit in that window. Purges take turns with other work inside a process,
but nothing paces them across processes. That is the next thing to build.
