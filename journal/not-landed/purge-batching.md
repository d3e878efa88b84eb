# Purging in batches

> **Not landed.** This describes commit 9481f4a, which failed CI and was taken out again.
> These are the passages that it added to [purge-batching.md](../purge-batching.md) or rewrote there.

For a time rebuilds also waited for the purge. They no longer do, for the bystanders' sake (rebuild-holds.md),
and so they share its allowance and delay the certificates. When that wait came in, rebuilding had taken about half of a store's

eight times.

## One cap

The pace first left out index building, embedding, copies and the steward, and it measured the whole process's CPU. So a store's
writes were charged to its purge, and a thread's long step was paid for with one rest of 0.1 s. Adding index building to that would
have starved it just when writes made it due. Work is now charged for its own steps and for the threads and tasks that it starts.
A rest is still 0.1 s at most, since the work may hold a lock, but the debt stays, and new work waits for it, for up to 2 s.

The receiver of a copy is charged and never rests, because writes share its stream. A range that is moving takes no writes, and a
member that is being levelled may hold writes up, so neither is paced.

## What the purge costs

From profiles of a quarter of the reference burst, with 24 stores on four shared cores. CPU-seconds varied by a third with the
machine's load, so only the large changes mean much.

| | Before | After | |
| --- | --- | --- | --- |
| All stubs | 5.2 | 4.6 to 4.7 | Records' go over their slots as a column, and take 1.3 to 1.6. Summaries' grew dearer meanwhile |
| Hand-overs to threads to shred | 6,600 | 1,500 | One for several small files, and no sync for a step with nothing to write |
| Hiding 6,000 times | 6.0 | 3.7 to 4.5 | Up to 32 rows go one by one |
| Counting them | 2.5 | 1.4 to 1.8 | At once, while the caches are warm; since then, from what the hiding found |
| The log process during the purge | 1.5 | 0.5 to 0.6 | It indexes the reached ids in the table's order |

The wrong guess was that columns make everything cheap. Moving the catalog from C to numpy doubled the cost of hiding one person,
from 3.2 to 6.0: an erasure finds the caches cold, and there each of a hundred small calls takes 5 to 10 µs.

Writing in place had a fault that the simulation found. Forgetting a person rewrote a stub that had a frame, and left the frame for
the next purge; a verification that came first took it for a leftover. Only stubs with no frame now forget in place.

## Cold pages

At full size (2 million chunks of 384 dimensions, on a machine too loaded for its latencies to count) the stores spent 50 CPU-seconds
in the kernel, overwriting slots. No smaller run showed it, because their files were still in the page cache. Part of a page that is
not cached must be read before it is written, so each record waited for the disk by itself.

| Overwriting one record's slot | CPU, µs | Wall, µs |
| --- | --- | --- |
| Cached | 4 to 5 | |
| Cold | 132 to 172 | 500 to 850 |
| Cold, with all of the step's pages asked for first (`POSIX_FADV_WILLNEED`) | 22 | 46 to 51 |

Writing through a mapping was no better. Asking costs a cached record about 1 µs. A cold purge of 5,000 records
(`benchmarks/start.py FOLDER erase --cold`) went from 2.6 to 4.2 s to 0.9 s, and from 1.1 to 1.4 CPU-seconds to 0.6.

That run took 335 CPU-seconds over the calm rate, against a target of 60. Besides the cold pages: rebuilds 110, the serving processes
29, hiding and counting 25, the log 25, the steward 20, stubs 14, etcd 13, checking slot tables 13 (since made cheaper), syncs 10,
training 9 and forgetting 7. What is left is mostly a fixed cost for each erasure on each replica, or for each slice in each round,
so the next gain is in handling several tenants' rows in one call.
