# A replica that had just started showed a record that was never committed

**Found by** a developer (a model), in the simulation (N40).

**How it showed.** A write reached only the primary, and all three replicas were killed. The primary started alone and showed the
record. If it was then lost, the other two went on without it. The same happened for a moment with its peers up. A snapshot could
also save such a record.

**Cause.** Which new records are committed is known only in memory, and a load showed them all. A snapshot did not ask.

| Option | Verdict |
| --- | --- |
| Sync a mark when records are confirmed | One more fsync in each commit, and a missing mark must mean both "all" and "none" |
| Write the mark without a sync | After a power cut it would hide acknowledged records |
| Never answer before a peer is back | [It breaks the promise of a majority](bare_majority_with_old_disk.md) |
| **Answer once every trusted replica has the same** | Chosen. The record is then committed, whoever leads next |

**Fix.** After a load, a replica answers only once it is level. The primary says so to a member only when all trusted ones have
been given what it holds. A snapshot waits for a new record's commit, and does not leave it out, since artifacts and the
watermark rely on it.

**Tests.** `tests/simulation/restores/test_uncommitted_records.py`.

**Cost.** A replica that starts with both others down answers once a spare has copied it, and its shard's searches are `partial`
until then. With one other down it answers after that one is dropped, which takes 2 s. A replica that stays up answers as before.
