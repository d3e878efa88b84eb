# One full-size shard

16.7 million chunks of 384 dimensions on one node, with one summary over each record where the reference has four. The
machine's load average was 20 to 120 on 32 cores, so wall times are upper bounds. The results are in
[the earlier figures](earlier-scale-figures.md); this page has what broke.

## Verification read the whole tenant, slowly

Erasing one person purged in 0.07 to 0.21 s and verified in 5.6 to 5.9 s. Of the store's samples, 45% were in asking the
catalog from Python whether each row's key was alive, and 12% in recomputing every centroid.

Verification must not take the purge's word for where the data was, so the options were limited:

| Option | Outcome |
| --- | --- |
| Look only where the purge says it wrote | Rejected: a purge that misses a frame would miss it twice |
| A filter of digests for each file, built by the verifier | Not built. It needs a second way back from records to summaries, and a burst touches every file anyway |
| Judge the index's keys against those that the files show alive, in bulk | Built. Python now sees only keys written since the purge, and real leftovers |
| Let the verifier remember its own results | Built: a hash of each centroid with its rows' tags, and the ranges that it has read as zeros. The audit uses neither |

Remembering zeros came from a surprise. With the other two changes in, one person still took 3.5 to 3.8 s, since
8,400 erasures had left 700 MB of zeroed frames that every pass read again. On 4 million chunks, the pass that first met
3.5 GB of zeros took 2.75 s, and the next 0.49 s, the same as before the burst. That last change was not timed at full
size; the smaller shard suggests 2 s.

That left verification reading every slot table, 27 bytes a chunk, and every summary; [verification.md](verification.md)
has what followed. One person now takes about 1 s at full size. The index alone takes 0.4 s to walk its rows, tags and
documents, and rereads only the postings of runs that have changed.

With a snapshot in existence, each pass also walked every head in Python to find buried artifacts. Such a walk of 4.2
million heads takes 0.7 s. The catalog now lists its artifacts.

## Pauses of the store process

Found by reading another tenant's record every 5 ms, and by timing a catalog of 4.2 million heads alone.

| Cause | Pause | Done |
| --- | --- | --- |
| Freeing a leaving tenant's catalog | 0.8 s | Freed in steps, which left 0.62 s for 16.7 million chunks. Native rows are freed at once, in 0.06 s |
| Four calls of 10,000 people, applied in one turn | 4.9 s | A process now answers between large entries |
| One call of 8,000 people with 100,000 records | 2.8 s | Hidden in bulk: see [catalog.md](catalog.md) |
| Growth of the table of heads, at 2.8 million | 0.13 s | Each bucket now grows alone |
| A list of all heads, for each page of a comparison | 0.15 s | A page now lists only its own buckets |
| A full garbage collection | 0.73 s | Was already put off by the thresholds |

Hiding cost 13 to 28 us a record, spread evenly over a dozen dictionaries, so no one line could be cut. It must happen in one
turn of the loop, since the door relies on a tombstone being either applied or not. A burst of single calls has no such
pause.

## Search

A slice was cut into parts of a million rows, each searched to its own recall. So the cost was linear in the tenant:
4.3 ms of CPU over 17 parts. The benchmark aims two more searches at each victim, 533 a second in that run, which swamped
two serving processes: 37% timed out, and p99 was 2.4 s. One set of lists over the whole slice costs a quarter
([vector-index.md](vector-index.md#tenants-of-many-millions)).

The first run after that change was still not valid, with a p99 of 1.7 s. At 2,000 searches a second its certificates took
395 s where 0.1.0's took 38 s, and meanwhile other work took the machine's load average to 127. The likely cause of the wait
is pacing, which leaves a lone store process an eighth of a core when a serving process is two-thirds busy; it was not
isolated. At 500 a second on a quiet machine they took 32 s, and the run was valid.

With text and vectors on disk, the cost doubled to 8.1 ms, and the profile showed why: the batched call scanned, met a row
on disk and gave up, and the single call scanned again. The reader now remembers such slices. On 4 million chunks a search
from disk then took 1.3 to 1.4 ms, where the resident figure scales to 1.0.

## Restart

Loading waited for each training, which runs in a thread. Letting it read on gave an answer after 244 s, but the first
searches then took 110 ms each for about a minute: the replica had opened with millions of rows in no list. It now
finishes training before it opens.

With one set of lists, a restart of 18.1 million chunks took 394 s. A load gave upkeep one step for about every five adds,
merges of postings came first, and they arrived faster than that. So thousands of runs piled up, 8% of the samples were in
publishing their list, and all training was left to the end. Training now comes first and plans for the final size, which
the share of files read foretells, and small runs that pile up are merged at once. The same slice then took 294 s, though
its files may have been more fully cached; on 4 million rows with no files, it went from 31 s to 29 s. What is left
is one core reading, decrypting and indexing 60,000 chunks a second. Keeping the index on disk would cut that, and would
be one more copy to purge and verify.

## Copying a replica

4 million chunks (6.7 GB) took 122 s. The receiver was the limit, with over half of its samples in training and adding to
its index. Items travel in order of hash bucket, so the sender reads at random. At full size, 18.1 million chunks (32 GB)
took 445 s from the start of the new node, and 590 s of CPU on both. A copy does not tell the index its final size.

## Lineage, all counted

The metric counted the ancestry, the number table and the encoded sources: 7.4 bytes a chunk in memory and 1.5 on disk.
It left out the number and the subject digests in each head, the index by subject, and the items that stand for another
shard's records. `engine/footprint.py` now counts them, and a test holds it against `tracemalloc` and the shelf.

Memory was 27 bytes a chunk against a budget of 12, after sharing one digest object among a person's records. 20 of the 27
were there with no summary at all: Python integers, lists and pointers. [catalog.md](catalog.md) has what replaced them.

A tenant on 16 shards took 144 in memory and 41 on disk, all of the excess on its first shard, which has a whole item for
each summarised record of the others. By extrapolation, that one store process would have held 47 million of them, about 23 GB,
for a tenant of 200 million chunks.
