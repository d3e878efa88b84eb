# Keeping the old model serving

**The problem.** [`reembed`](changing-models.md) drops all vectors at once. In a trial on support messages, the top hit had the right topic for 93 of
100 queries before it, for none at its start and for 68 midway. The cure had to cost other tenants nothing, and leave their stored bytes alone.

## Where the second vector lies

| Option | Why not, or why |
| --- | --- |
| A second tenant, or a second item for each record | Every purge, snapshot, move and verification would need to know the pair, and a miss would be a leak. |
| A fourth field of `Chunk` | The first guess. But msgspec writes an array's trailing defaults, even with `omit_defaults`, so every stored chunk would have grown by a byte. |
| The `model` field is a number, or else `[model, version, vector]` | Chosen. Other chunks keep their bytes, and the comparison that looks for an earlier model already sends such a chunk to the slow path. |

A finish or a cancellation is one entry of the log, and writes nothing. `renewed` promotes or drops the second vector wherever an item
is read or admitted, so a snapshot from any moment of a change is right under any later log. The files are rewritten by the usual compaction.
Until then a row on disk has its vector in the second place, so a query carries the model's version.

## The index

| Option | Why not, or why |
| --- | --- |
| Enter every item again at the finish, as `reembed` does | That is the bad hour again, only shorter. |
| A second index of vectors alone | A hybrid search needs words and vectors in one row, and after the finish this index must do everything. |
| A whole second index, renamed at the finish | Chosen. It doubles the memory for words too, but is trained by then. The fence that guards a moved range hides the rename from readers. |

A finish that comes before a replica has filled its second index shuts that replica's gate until it has, by the means of a change of language.
An index frame has only the first vector's code, so during a change a start and a copy read the content. That was left slow.

## The jobs

An item has one job, and builds wait for an item that has one. With the next model's work in that job, a missing worker of the new model would have stopped
every summary. So a primary has a second `Jobs`, which inherits leases, probes and strikes. What an item lacks follows from its chunks, and a result counts
for whichever chunks still have its text.

## Figures

One node with two shards, on four cores of a machine with a load of about 80, so the times are upper bounds. The tenant had a million records of 64
dimensions, and the next model 96.

| Step | Result |
| --- | --- |
| Start; cancel | 0.08 s; 0.01 s |
| `GET` of the tenant | 0.55 to 0.65 s while the second index fills, of which 0.5 s is a deliberate wait |
| The old model's recall@10 | 0.988 before, and 0.980 to 0.994 while the first 194,000 new vectors were written. The run was stopped there. |

Among many tenants of four records (`benchmarks/many_tenants.py`, under [these conditions](requests.md#costs)), for 20 of them in turn:

| Call, in ms | 500 tenants: median; CPU | 50,000: median; CPU |
| --- | --- | --- |
| Start | 42; 27 | 15; 46 |
| Progress | 10; 3 | 1; 7 |
| Finish | 38; 21 | 12; 54 |

Among 50,000, one start took 352 ms and one finish 502. Their cause was not looked for.

The Python client finds a tenant's nodes with that same `GET`, so at first an occasional search waited 2 s for a silent primary. It now sends `progress=false`.
A shorter wait would have made the counts of a busy cluster wrong.
