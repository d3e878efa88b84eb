# The cluster reads its recovery log once

**The problem.** After a restart, [every shard listed and read the recovery log](bugs/shards_list_the_bucket_together.md), through up to ten
nodes, and began again at each failure. Each node also read all of the control log's segments as it started.

**The rule.** A bucket's calls grow with the log, and not with shards, nodes or tries.

| Who reads | Before | Now |
| --- | --- | --- |
| A shard's primary | Its own process, and one more voter every 5 s | The recorder that all share. Another is asked only if it fails or is silent for 4 s (`long_calls.py`) |
| That recorder | A fence and a listing for each call, and both copies of each segment | One fence and listing for all who wait (`rounds.py`). A bucket's segments are kept for a minute, up to 256 MB. A copy is read only if its segment is not whole |
| Any reader, after a failed read | Begins again | Repeats that read, with pauses that double |
| A node that starts, or has no majority | Every segment with a run | Those that go past the tail, which is 2 s old. A segment's name says where its runs end |
| A voter after a power cut, for forks | Every such segment within 10 s, or else at the next voter | The same recorder, from what it has kept |
| A restore | A listing for each shard | One |
| A primary whose entry is late | Writes it by itself after 2 s | Only if a place answers it within 1 s |

A round begins after each of its requests, so its fence and listing miss no acknowledged entry. It holds 256 MB of entries, and puts the
largest shards off beyond that. A shard with over 32 MB reads by itself. Entries that the manifest has folded are left out.

**Rejected.**

- *One read for each store process.* With 90 of them and 120 shards, that shares almost nothing.
- *A starting node asks a voter for the runs.* The bundle is what shows a removed node's word to be false, so it must be read at first hand.
- *The position inside the 16 random digits of a name,* which would need no new version. Too few random bits were left to rule out a name's reuse.
- *Merging a mirror's segments during an outage.* A reader that had listed the old ones would find them gone, and miss the new one.

**A wrong guess.** We took the shards' listings for the whole cause. In the simulation, 30 starting nodes kept the bucket full for 15 s before any shard had begun.

**Measured** in the simulation, with 45 nodes, 120 shards, a bucket of 1,000 calls a second, and 20 erasures and 30 writes a second
(`EFFACE_FLEET=45,120 ./dev test tests/simulation/availability/test_overloads.py`). The bundle had 1,800 objects.

| Until no call fails, from the fault | 0.4.0 | Now |
| --- | --- | --- |
| All lose power, and a zone stays down | Over 50 s, with every write and erasure still failing | 25 s |
| All lose power | Not run | 20 s |
| The bucket stalls for 8 s | Not run | 15 s |

**Cost in a failover's time.** Choosing a recorder takes one round trip, and 0.5 s for each that is silent. A read may wait for the round before it.
A recorder that falls silent during a read costs 5 s, as before. One whose link to the bucket hangs costs 10 s at the fence, in place of 5 s, and up to
120 s after it. A check of a replica's last commit reads the manifest twice. The log process may hold 512 MB more for a minute.

**A bug that the names caused,** found by a tester (a model). The entry that finishes the upgrade was itself in a segment with a position, which 0.4.0
does not list. Until the tail had that entry, 0.4.0's `restore` did not refuse, and served a person who had just been erased. Now a segment gets a position only if
each of its runs begins after that entry. That costs one decoding for each run (`test_the_earlier_release_can_find_the_entry_that_finishes_the_upgrade`).

**Left.** Until the upgrade to version 8 is finished, names have no position, so each starting node reads all runs. Each still lists the folder once.
A late entry may still be written by all nine voters, though each has only eight writes under way.
