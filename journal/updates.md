# Updates keep what did not change

## The problem

Any new version counted as new content. A change of status dropped a ticket's vectors, and voided every leased job that had
read it. Yet a change of text rebuilt nothing, so a card number that was taken out of a ticket stayed in its summary.

## Which results stand

A record stores the last version that changed or dropped text, and its stand-in on the tenant's first shard copies that. A
result stands if that is not above the version that was read. Only parents whose version has moved are read to find out.
Keeping the texts or their hashes in the lease was rejected: a lease outlives an erasure, and must hold nothing of the content.

One erasure took 500 summaries of 200 records in a tenant on three shards, with 100 changes of `meta` a second and a worker
that needs 5 s. One run each:

| | Stored | Expired | Time |
| --- | --- | --- | --- |
| Commit e2178d0 | 0 | 2,100 | stopped after 30 s |
| Now | 500 | 0 | 11.9 s |

## Rebuilding what an edit reached

The record and its artifacts may lie on different shards, and the rebuild must survive the loss of any primary. These
were weighed on paper; only the last was built.

| Option | Verdict |
| --- | --- |
| Queue the artifacts in the write | A write would wait for the first shard, and for as many artifacts as cite the record. |
| Keep a seqno up to which edits are reported | Needs a scan by seqno, misses a write that is merged in later from a former primary, and means nothing after a move. |
| Report at once, and hold the jobs back | Each edit writes its record twice, and a rebuild after an erasure would wait for a parent that is held. |
| **Mark the record, and report the marks twice in `refresh_after_s`** | Chosen. The mark is replicated, moved and restored with the record. Clearing it is one more write of the record in each period. |

An artifact stores the sum of its parents' versions, so one that was made after the edit is left alone. Seqnos cannot tell
that, since a repeat or an embedding gives an item a new one.

An artifact that waits for this rebuild is still served. Its children wait for it only while a worker is asking for its
recipe, and its result queues them again. Otherwise one recipe with no worker would keep an erased summary's rebuild away for good.

## What it cost

Describing a record to the first shard now reads the whole record, where it read the id. With
`benchmarks/summaries.py --chunks 120000 --shards 2`, two runs each on shared cores, CPU in all for each summary.
Other changes lie between the two versions.

| | Commit e2178d0, ms | Now, ms |
| --- | --- | --- |
| Post, parents new | 9.0, 9.9 | 12.0, 12.3 |
| Post, parents known | 2.0, 2.2 | 2.6, 2.7 |
| Post and build | 7.2, 8.9 | 9.5, 9.5 |
| Erase and rebuild | 8.5, 10.4 | 9.0, 9.7 |

## What the simulation found

One schedule in 100 reported a summary that did not come back. Its parent had been posted again from other records, an
edit had the summary rebuilt from that new version, and an erasure then took the parent's records. That is what a rebuild
after an erasure does too. The judge had assumed that only an erasure changes an artifact's lineage, and was corrected.

## Merges

A write that added an erased person to a living record used to get `erased` while the old text was still served. Erasing
the record in every such case is wrong too: a person who comes back and replies would take another customer's ticket with
them. So the caller says which it is. The primary judges the write behind the same fence as any other, and the node then
asks for an ordinary erasure of the record, which gives it a status and a certificate.
