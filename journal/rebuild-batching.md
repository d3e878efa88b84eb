# Building a tenant at a time

Rebuilding summaries was the largest part of a burst of erasures, at 144 of 464 CPU-seconds. No function was hot. Each summary read and
decrypted its own 200 parents, although a record is in four summaries. It looked their keys up eight times, and was stored by itself.
An outside worker also got each vector as decimal text, once for each job, and each of its results had a commit of its own.

## What was built

- **Opened records are kept** in their own slice (`engine/opened.py`), up to 64 MiB for a replica, until they have been idle for 10 to 20 s.
  While more builds are queued they stay for two minutes, since a tenant in a burst waits that long for its next turn. A full run then
  opened its 400,000 records 520,000 times, where a profile had suggested 820,000.
  The step that changes or hides a record drops it, and verification inspects the rest. A spread tenant's first shard keeps none of the other
  shards' records, because it does not learn at once when those change.
- **A tenant keeps its turn at builds for 2 s,** so that its builds find their parents opened. Embeddings still take turns job by job.
- **Parents are checked by their numbers,** which needs no hashing. Any difference goes to the full rules.
- **The results of a step share one put:** about 16 summaries, or 64 embeddings. A result that depends on an earlier one of the step has that stored first.
  Sixty-four summaries in one step would hold up tombstones and writes on all three replicas.
- **Idle simulated workers no longer poll** the free space of the disk, and builds run at the node's pace for background work.
- **A packed lease** sends each distinct parent once, with its vector in base64. The Python worker hands in the results of a quarter of a second together.

The simulated worker used to get only the first word of each record. It now gets texts of up to 2 KiB whole, through the same code as an outside worker.

## Measurements

`benchmarks/summaries.py --chunks 40000 --dim 384`, with 3,000 records to embed added. The figures are ms of CPU for each job in all processes of three nodes,
on two cores of a crowded machine. They include the post, the write or the purge, and what the nodes spend idle. Old and new ran alternately, once each.
"Before" is the whole commit c570753e, so the totals also hold the cheaper purge and log of the same day. The parts above were not measured one by one.

| | Post and build | Erase and rebuild | Its busiest process | Write and embed |
| --- | --- | --- | --- | --- |
| Simulated worker, one shard | 16.5 → 11.3 | 16.3 → 6.8 | 7.6 → 2.0 | 2.2 → 1.1 |
| Simulated worker, three shards | 16.7 → 15.4 | 20.4 → 13.4 | 4.5 → 2.9 | |
| Python worker, one shard | 40.0 → 14.3 | 38.9 → 12.9 | 13.1 → 3.4 | 3.1 → 1.8 |
| The same, in another pair of runs | 36.4 → 12.5 | 31.9 → 9.2 | 10.6 → 2.6 | |
| Python worker, three shards | 38.7 → 16.1 | 49.8 → 16.6 | 10.8 → 4.4 | |

The rebuild comes soon after the build, so it finds most parents opened already. The first column is the cold case.

One full run of `efface bench --dim 384 --rate 15000` had a burst of 221 CPU-seconds, against 445 at c570753e. That gain also belongs to all of the day's changes together.
Write p99 was 105 ms, against 591 ms shortly before this change, and there were 1.05 rebuilds for each summary, as before. The workers were given 1.7 GB.
Reading a parent's body without its slot came after that run, and was not measured apart. In a profile, the slot and the heads had been about half the cost of opening one.

## Options

- **Columns of numpy arrays for a whole tenant,** with a path of their own, made 1.6 ms a summary in a trial. They served only the simulated worker and plain summaries,
  had no bound on their size, and repeated the rules for results. A dictionary of finished inputs serves every worker and roll-up with one set of rules.
- **An earlier cache of inputs gained nothing** ([not-landed/rebuild-holds.md](not-landed/rebuild-holds.md)). That was measured with the simulated worker alone.

## What is left

The roofline is about 0.6 ms a summary. With the parents opened, the profile is flat. A quarter of the stores' time is `Slice.admit`, for the stub and for the result on each
replica: words and tags 10%, lineage 4% and the door 4%. Leasing is 12%.

## A second pass

After the rebuild was moved before the purge, it was still the stores' largest part of a burst: 6.1 of 15.9 CPU-seconds, at an eighth of the
reference size on four crowded cores. That is 4.3 ms for each of 1,430 summaries.

| Step | CPU-s |
| --- | --- |
| Reading the parents | 2.1 |
| Judging and storing the result on the primary | 1.2 |
| Storing it on both backups | 0.9 |
| Leasing | 0.9 |
| The simulated worker | 0.5 |
| Showing it on all three | 0.4 |

**A wrong guess: the backups work each result out again.** They did that for stubs, which the new order has removed. A result's words, tags and codes
travel with it, and its lineage is in its head. A backup's 0.3 ms are the door, its own files and its own graph of lineages, which no other node can prepare for it.
`test_a_result_is_prepared_once_and_backups_only_pass_it_through_the_door` now pins that.

- **Parents are read in batches:** one look-up of their places, and one loop over their frames. If a probe of four frames misses the page cache, a thread fetches the step's frames first.
  The loop used to wait for each.
- **A slice with no more builds gives up its opened records** when the next needs memory, and the budget is four times as large while the node's memory could double.
  The largest reference tenant needs 160 MB. This was reasoned from the sizes, and not timed.
- **Parents are checked by counting their living numbers,** with no list of keys.
- **An outside worker's builds are leased together,** as the simulated workers' are. 32 builds of a tenant on two shards make 2 calls to the other shard, where they made 32.
  The first job of a reply goes alone, and its size says how many more fit. If a batch passes the limits of one job, all but its first are put back.

`benchmarks/summaries.py --dim 384`, each change against the commit before it, taking turns on two cores of a crowded machine. The figures are ms of CPU for each summary, in all processes:

| | Post and build, before | After | Erase and rebuild, before | After |
| --- | --- | --- | --- | --- |
| Reading in batches; simulated worker, one shard, 60,000 chunks | 11.5; 9.8; 11.5 | 12.4; 15.2; 12.1 | 11.0; 12.3; 10.8 | 10.1; 10.9; 8.9 |
| Leasing in batches; Python worker, three shards, 30,000 chunks | 21.0; 28.4; 20.7 | 18.4; 16.4; 14.3 | 31.5; 23.7; 26.8 | 26.9; 22.2; 19.9 |

**Reading in batches showed no clear gain,** and its first column got worse. Opening a parent alone took 29.3, 19.6 and 26.6 µs before, and 18.9, 17.5 and 25.8 after. In the profile of a burst it stayed at 2.1 s.
The calls that it spares were a small part of a cost that is mostly the cipher and cold memory. It stays because the loop no longer waits for a cold disk.
That commit also summed the simulated worker's vectors in C, with no copy. Its best time was 199 µs against numpy's 179, so that was taken back.

**The roofline of a parent** with four chunks of 384 dimensions, in a loop with warm caches: 2.8 µs to read, 4.6 for four calls of the cipher, 2.9 to decode and 2.5 to make the input.
That is 6.4 CPU-seconds for the reference's 500,000 records. The index cannot stand in for the files, since its vectors are rounded, and a loop in C would still have to call the cipher through Python.
