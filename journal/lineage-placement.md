# Where a tenant's artifacts live

## The problem

A summary's parents can lie on any of its tenant's shards. Publishing must refuse a stale parent and a cycle, rebuilds
must go parents first, and the replica that holds the summary must be able to decide alone whether a tombstone reaches
it.

## Options, by arithmetic

For a tenant on 16 shards whose records are each in four summaries of 200, under a second level:

| Option | Stand-ins for other shards' records | Checks at publish | A subject added later is told to |
| --- | --- | --- | --- |
| Artifacts placed by the hash of their id | Each record is in 8 lineages, which fall on about 6 shards: 6 stand-ins a record | Across shards, so a cycle can slip between two checks | All 16 shards |
| Each artifact carries its subjects' digests | None, but 16 bytes × 8 = 32 bytes a chunk, against a budget of 12 | The same | Every artifact that holds the record |
| **All on the tenant's first shard** | 15/16 of a stand-in a record | Local, in one step of one primary | One shard |

Only the last was built. A stand-in is a SOURCE item: the record's id and subjects, with a local number. Lineage is then
a set of local numbers, and the door and the gate treat a source exactly like a record.

## What it costs

One primary builds all of a tenant's summaries, and one shard holds a stand-in for each summarised record. For the largest
tenants that is the first limit to be met; [scale.md](scale.md) has the measurements.

## Order of the two writes

A write that adds a subject tells the first shard *before* it changes the record. In the other order, a crash between the
two leaves a record that dies with the new subject and a summary of it that does not. In this order the worst case is a
summary deleted needlessly, and rebuilt.

Wrong guess: that this worst case was too rare to handle. The stand-in stayed dead for ever while its record lived, so
the record could never be summarised again. The simulation found it, and a living record now revives its stand-in.
