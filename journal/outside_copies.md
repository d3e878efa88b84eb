# What else holds an outside store's rows

**The problem.** A purger attested the table or index that it had been given, and asked nothing else. Scripts by a tester (a model) showed
a person's document in the index that an alias had just left, and her address in a facet of the purged index itself. Both certificates said
`logical`, which promises that no query returns the rows.

**The rule.** Before a receipt, a purger asks its server what else holds, copies or can still read its rows. It purges that, waits for
it, or names it in the certificate. `Store.expunge` does the first two, and `Store.other_copies` the last.

## How a copy is named

| Option | Why it was taken or left |
| --- | --- |
| A new field of an attested custodian | Documents refuse unknown fields, so an auditor's earlier `efface verify` would reject the certificate. A program that looks only at `abandoned` would miss the copy. |
| A fault, which holds erasures up | Every server with a snapshot repository would then complete none. |
| **An entry of the kind `copy`, with the outcome `abandoned`** | Taken. The format stays, and all that shows an abandoned store shows a copy too. |

A name stays for ever, and an index may be called `export-ada@example.org`. A plain hash would confirm guesses. So the node masks long
numbers and withholds any name with other than a few characters, before the log has it. It cannot tell that `ada_lovelace` is a person.
An export of her documents is the likeliest index to have such a name, and a clone has efface's `_meta` too. So every other index goes by its
uuid, and a snapshot repository, which has none, by its kind alone. A copy in PostgreSQL goes by its oid, and a slot, a standby or a search
index by its place in a list. That number has a field of its own, since the node would mask it in a name, and the name never leaves the purger.

A former index is named and not purged, though it carries the purger's claim. An operator may have taken it out of the alias because it is
another tenant's, and a deletion there cannot be undone. A custodian of its own purges it. A closed index that is still in the store holds
erasures up as before, since opening it serves its documents under the store's own name.

## Deleted terms in OpenSearch

Each step of `opensearch_segments.py` answers something in OpenSearch's source.

- A merge keeps a deleted document while a retention lease needs it. Leases move every 30 s, and the setting for that is not registered. The
  commit's `min_retained_seq_no` shows what is kept, so the purger flushes until that has passed the last deletion.
- `only_expunge_deletes` leaves a segment with under 10% of deletions, and one that another merge has taken. So the purger sets the threshold
  to 0, and waits for a moment with no merge both before and after its own. It then checks that each segment that had deletions is gone.
- Under segment replication a replica goes on with its old segments until it has copied the new ones.
- A scroll or a point in time keeps its segments. The statistics count them and do not say how old they are, so the purger waits for zero.
  Points in time that overlap never reach it, which cost five minutes a round and a name in the certificate. They can be listed, so only
  the earlier ones are waited for. Scrolls cannot.

`max_num_segments=1` needs no setting, but rewrites segments with no deletions too. Merging only for the purger's own deletions would miss the
earlier versions of her documents, and those that the application deleted. Nothing says whose a deleted document was.

**Cost.** With 200 documents, a test that adds the store and erases one person takes 32 s, nearly all of it the wait for a lease. A round that finds no deleted
documents waits for nothing.

**No way around the lease was found,** by a tester (a model) that read the source and tried OpenSearch 3.5.

| Idea | Result |
| --- | --- |
| Set `index.soft_deletes.retention_lease.sync_interval` | The server refuses it as unknown. Only that timer renews the leases of a started shard, also of one with no replica, and no REST call reaches them. |
| Merge at once if the document is older than the leases | Her fields' terms go. But the deletion's own tombstone is retained, and a facet on `_id` still listed her address. |
| Also force the tombstone's segment into a merge, which drops the terms of `_id` | Not tried. The purger would have to prove that every newer operation is a living document or its own deletion, which fails on any busy index. A slip would be a false proof, and the gain is 30 s. |
| Flush three times under an `async` translog | Taken. The global checkpoint then moves at once, and the first renewal is enough. |

**A busy index is rewritten whole.** With 200,000 documents (64 MB) and about 100 updates a second, each of three rounds merged 65 MB in 5 s on
a shared machine. So an index of a few hundred MB would be merged without a pause under a trickle of erasures. A long `--every` was the
advice, but it delays the deletions too. A running purger now rests for nine times as long as the rewrite took, and goes on deleting meanwhile.
An erasure waits for at most one rewrite, one rest and its own rewrite.

## Valkey

A primary forgets a replica that has lost its link, and that replica still answers reads. A list of addresses would name a replica for ever
once it came back under another. So the purger keeps the highest count. A primary lists only its own replicas, so the purger asks each
for the next, and compares their offsets. At first it sent its own password to each. But whoever may replicate can announce any address, and need not
have the right to write. So it sends none, and a replica that wants one is named as not checked. No search module was at hand, so its indexes are named and not
inspected, and only made-up replies test that.
