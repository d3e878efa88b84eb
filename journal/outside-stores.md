# Erasing from stores outside the cluster

## The problem

In a trial with a PostgreSQL table and a Valkey cache beside the cluster, a certificate was issued while the table still held six of the
person's rows and the cache an answer. Most teams will not move their content to adopt an erasure coordinator.

## The design

A row carries the keys of its records, one call gates them, and a purger fetches the keys that erasures have reached.
[models/outside_keys.py](../models/outside_keys.py) checks the rules, and `tests/simulation/outside_stores/test_outside_stores.py` has the traces of its flaws.

**Where an erasure waits.** It could have stayed open until the purger confirmed. But every node, the snapshots and the overseer walk the open
erasures several times a second, each new replica must sign for them, and the checkpoint encodes them every 10 s. A purger may stay away for weeks. So
an erasure that the nodes have signed for is *held* in the ledger's database, with its receipts. A test restarts all nodes under a held erasure, and finds no later receipt in the log.

**Tasks are derived, and not logged.** The ledger keeps its own index of the redactions for that, because a restore replays the ledger with no local log and must arrive at the same leaves.

**Births.** A key ends with the position of the last loss before its record was created. The gate needs that in memory. A column of the catalog would cost every tenant 4 bytes a record, so births
have an index of their own, which exists only in a tenant that has had a custodian and then a loss. There it costs about 32 bytes for each newer record.

**Who says `erased`.** A purger deletes on that word. A replica may have hidden a record for a subject whose write is then lost in a failover, so only the primary says it, after a commit and the bundle.
A serving process remembers such keys, and a reader can skip the question. That saves 0.2 ms of a lone call's 0.7.

**Rows with no key.** The protocol covers only published rows, but an application that still has one old writer would get false receipts. The purger therefore registers such rows before it confirms a task.
At first an erasure that reached no record had no task, so its certificate said `attested` though no purger had looked. A weaker outcome for that case would have been honest, and would have left the rows.
It now gets a task with no keys, and so waits for the purger like any other. When a registration is refused for an erasure, the primary logs that before it answers, so the certificate says `at_least` in place of
"nothing was found". A count in the receipt would have been lost with a purger that died after deleting. The daily check registers every row, since a row may have gained a person under its old key. It therefore costs as much as a later sweep.

**What `physical` checks.** `VACUUM FULL` succeeds while it copies deleted rows that an old snapshot can see, and only warns about a table that the role does not own. The adapter requires new files for the
table, its long values and its indexes, and a `relfrozenxid` past the deletions. The planner's samples can hold subjects too, so `pg_statistic` is rewritten as well. The purger does not read the files, which would need a superuser; a test does.
Valkey's snapshots and OpenSearch's soft deletes offer no such check, so those adapters report `logical`.

**Valkey is scanned.** An index from keys to entries could be evicted before its entries, and a purge would then report 0 falsely. The price is two scans of the prefix for each batch of tasks.

**A sweep sometimes waits.** After a start with a bare majority, an absent disk may hold acknowledged records, which a sweep's empty ones would outrank at the late merge. And a replaced cluster may give out keys
until its lease ends. The sweep's token is held back in both cases. The model has neither.

## What went wrong

| Guess or first try | What happened |
| --- | --- |
| A restore is one loss. | Each shard's merge afterwards counted too, so two restores of one shard gave each task five keys for a record in place of three. With 120 shards it would have been hundreds. |
| A default GIN index is quick to search. | Finding 5,000 keys among 300,000 rows took 12 s, since each look-up scans the pending list. With `fastupdate = off` it takes 0.5 s, and labelling is no slower. |
| Register each row's own subjects. | Rows of one ticket with different people cut batches to about 110 records, and each new subject cost a log entry. A record now goes once with all of them, and row by row only if that is refused. |
| The sweep's time goes to the cluster. | On two cores, uniting subjects and running pages on threads took a first sweep from 2,700 to 15,000 rows a second, and a later one from 14,000 to 27,000; they were not measured apart. Nearly half of the purger's own time was then garbage collection. A higher threshold in the command gave 19,000 and 55,000. Each figure is one run on a busy machine. |
| The schedules would find bugs in this code. | The only failure was the redaction's: a move left a retired key alive in a blank remote record, and each audit then failed. |

## Speed

`python -m benchmarks.key_gate --records 200000` runs three nodes on four cores, with 1,000 tenants of Zipf sizes and 1% of the keys erased. Every answer is checked.
Valkey has one process, no replicas and no freshness round, and is told the dead keys.

These are the ranges of four runs in turn, while other work kept the rest of the machine busy.

| | efface | Valkey's `SMISMEMBER` |
| --- | --- | --- |
| 100 keys, one call at a time: p50 and p99 | 0.7 to 1.2, and 1.7 to 2.7 ms | 0.1, and 0.2 to 0.5 ms |
| 100 keys a call, saturated | 1.3 to 1.6 million a second on 3.5 cores | 2.0 to 2.9 million on 1 core |
| 1,000 keys a call, saturated | 3.5 to 4.1 million a second on 3.6 cores | 3.6 to 4.9 million on 1 core |

The target of 3 million checks a second on four cores is met with 1,000 keys a call, and missed with 100. Such a call costs 210 to 260 µs. By the profile, a third of that is in the store, mostly numpy's rounds over the
hash chains, and the rest is the serving process's HTTP, JSON, task and share of a message. Calls of one turn of the loop already share one message for each shard. Valkey's 34 µs a call is near the floor for one request on a socket.
A look-up in C would save about a quarter, but the kernel is over its budget of lines. Beyond that, keys would have to lie in shared memory and travel on the search stream.

One run swept a PostgreSQL table of 200,000 rows with no vector index. Three shards in place of one changed little.

| Rows a second | 4 rows a record | 1 row a record |
| --- | --- | --- |
| The first sweep | 33,000 | 9,000 |
| A later sweep | 49,000 | 24,000 |
| The daily check | 100,000 | 102,000 |

The target of 50,000 is missed. A first sweep is bound by the write path, in which each node's one store process creates about 9,000 records a second. A later one is bound by the purger's own interpreter.

## What it costs elsewhere

A tenant with no custodian pays two tests of an empty collection for each write call, one flag for each record, and one row of the ledger's database for each redaction. That was not timed.

## Later attempts at speed

Records with no chunks now enter the catalog as columns. A registration's CPU on three simulated nodes fell from 147 to 114 µs, in one noisy run each. On real nodes with three shards, a first sweep made
34,000 rows a second with four rows a record and 9,500 with one, and a later sweep 44,000 and 28,000. The daily check, which now registers every row, made 44,000 and 31,000.

Two changes to the gate were built and not kept. One sent a message to each store process in place of each shard. The other compared the first four links of all hash chains at once, which took a look-up of 100 keys from about 75 to 44 µs.
Together they gave 1.37 million checks a second at 100 keys a call, which is within the earlier range.
