# A crowd of writers on one shard

## The problem

A load on 45 machines with 864 calls in flight failed: callers got 429 until their 20 s of retries ran out. Callers that
wait for their replies gather at the slowest shard, so `benchmarks/crowd.py` puts all 864 on one, with 1,000 chunks a call.

A primary took in every write until 128 MiB were uncommitted, and refused the rest at once. A shard needed several seconds
for that much, close to the 8 s that a commit may take. Whether a caller got in was chance, and another tenant's single
record had the same chance.

## What was built

`shard/replication/turns.py` lets a write begin only while under 8 MiB are uncommitted and about four large calls are at work. The rest
wait, for 7 s at most. Tenants alternate, and each one's calls keep their order.

Order alone cannot save a caller: 864 calls at 30 a second take 29 s. So the client goes on with a write that gets 429,
for up to ten times `retry_s`. A shard that confirms nothing at all answers 503, and the client gives up as before.

| 1,600 calls, `retry_s` 20 | Failed | Chunks a second | The other tenant: p99, longest | Load of the 32 cores |
| --- | --- | --- | --- | --- |
| Version 0.1.0 | 507 | 24,892 | 7.9 s, 18.4 s | 28 |
| With heads in native rows, before this change | 315 | 28,058 | 5.0 s, 16.2 s | about 33 |
| After | 0 | 24,370 | 3.4 s, 7.4 s | 46 |
| After | 0 | 50,712 | 0.7 s, 2.7 s | 27 |

The machine was shared, so the rates say little. The longest call of the crowd took 61 s and 27 s in the last two runs.

A call that is refused [keeps its place](bugs/refused_writer_goes_to_the_back.md).

That this was what failed on 45 machines is likely, and was not shown there.
