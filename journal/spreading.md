# Spreading a tenant: small frozen ranges

Figures are from `experiments/benchmarks/spreading.py`: three nodes on one busy 32-core virtual machine, a tenant of 400,000 chunks of
64 dimensions going from one shard to four, with one writer and one searcher running.

## The problem

A record gains subjects, and erasing a late subject must reach every copy. While a record is on two shards, a write to one
would leave the other copy unaware of the subject, and that copy would survive a certified erasure. Forwarding writes to
both shards closes that only if both commit or neither does, which is a second replication protocol. So a range takes no
writes from its first copied byte until the old copy is replaced. Only this design was built.

## How much to freeze

| Chunks in a range | Chunks moved a second | p99 of a write meanwhile | Slowest write |
| --- | --- | --- | --- |
| 4,000 | 8,000 | 248 ms | 758 ms |
| **16,000** | 14,800 | 593 ms | 647 ms |
| 64,000 | 20,400 | 2,645 ms | 2,873 ms |

One run each. Searches did not notice (p99 1.9 ms before and during, at 16,000), and none missed. The rate is seven times
the reference workload's writes. A range is frozen only after the target's primary has answered, but if either shard then
loses its replicas the range stays frozen until it has them back: a move is never undone.

## Stand-ins, not drops

The first plan had the source drop its copies. Two things spoke against it. A new primary adopts whatever another replica
has and it lacks, so a failover would bring dropped records back. And a drop is durable only after a purge, which waits
for the slice's lock, which the audit may hold for a minute; all of the shard's writes would wait behind it.

A stand-in is an ordinary write with a later stamp, so neither arises. It costs one head for each moved record, for ever.
On the first shard it also keeps the id, number and subjects, which lineage needs in any case.

## Reads

Both shards hold a range for a moment. Searches drop repeated hits. Suggest counts and lineage leave out the records that
a shard holds but does not own. A miss needs a reader whose state is older than the change of owner. A pause before the
source lets go would make that rare, but a frozen process outlasts any pause. So the source says that it has given up a
range, through a cell on the board or a refusal, and the reader starts again.

## What else travels with a record

| | What would go wrong | What is done |
| --- | --- | --- |
| versions | The old shard gave out a version and lost it in a failover; the new one, in an older term, gives it again. | A change of owner raises the tenant's least term. |
| the nightly mark | The target numbers arrivals afresh, so all would be summarised twice. | Summarised records get numbers from a range that the nightly job skips. |
| embed jobs | A result stored at the source after the copy would be lost. | The job waits while frozen, and a late result is `expired`. |
| a running snapshot | It saves the target before the move and the source after, and has the range in neither. | No move begins while one runs. |
| an earlier snapshot | It holds the record under the old shard, which never hears of a later subject. | Its purge also asks the tenant's other shards. |
| a restore | Slices are loaded into shards that no longer own them. | Each snapshot remembers its ranges, and a restore goes back to them. |

The tests in `tests/simulation/spreading/test_moves.py` were checked by taking out five of these defences, one at a time (the least
term, the summarised numbers, the wider snapshot purge, the board's cell and the excluded counts). Each made a test fail.

## A mistake caught on paper

`EndMove` first named only the position of the last change of owner. A late repeat of it would have ended the next move
before that move's flip, and left stale copies on the target. It now acts only after a flip, and a test replays every
earlier command after every step.

## Not done

All of a tenant's artifacts stay on its first shard, which also keeps a full share of the records. Tenants are never
gathered onto fewer shards. One range of a tenant moves at a time, so at this rate 100 million chunks take about two hours.

## A spread under load

From `experiments/benchmarks/spreading.py`, with three nodes on one busy 32-core virtual machine.

| 300,000 of 400,000 chunks moved, at 14,800 a second | Median | p99 | Slowest |
| --- | --- | --- | --- |
| search before | 1.0 ms | 1.9 ms | 3.1 ms |
| search meanwhile | 1.2 ms | 1.9 ms | 5.8 ms |
| write of 50 records before | 13 ms | 23 ms | 29 ms |
| write of 50 records meanwhile | 12 ms | 593 ms | 647 ms |
