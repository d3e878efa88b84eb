# Saying only what is true about an erasure

## The problem

A mistyped tenant, the tenant `*` and a hash of an address each ended `complete`, under a report headed "The data of one
person has been erased". A report said 264 records for 88 mails, since it added up the replicas. A second request's reference was dropped.

## Whether it found anything

An erasure must never wait for a store, so the reply cannot rest on a preview. The serving process asks one replica of each
shard whether the target covers any head, dead or alive, while the tombstone is appended. The answer is the same whichever
comes first. It waits 50 ms at most after the acknowledgement could have gone, and then says null. The status takes its answer from the receipts.

A repeat first asked the shards too. That became wrong when purged heads began to lose their subjects some time after
completion, so a repeat of a complete erasure takes the ledger's answer.

Someone whose only record went with another person's erasure still looks like a typo. Telling them apart would need the
bystander's digest kept after the purge. The messages name both causes.

## Distinct records

A receipt covers several shards and had one sum for them, from which no distinct count can be had. It now also has the
count in each shard, and the ledger adds up the largest of each shard's replicas. The counts are a list beside the
erasures' digests, since a second map would repeat 18 bytes for each of 15,000 erasures in one entry. Old receipts have none, so
old leaves keep their hashes and the status gives null.

A spread made that sum too large: up to 13 for 8 records in `test_moves.py`, and 45 for a tenant of 40. The guess was that
only the range in mid-move counted twice. But an erasure that was still open also counted the stubs that moved afterwards,
in a shard that had no slice when it was logged. A record now counts in the shard that owned it at the erasure's entry.
A store that restarts between the two counts by the ranges at its start, and can still count such a stub again.

## Cursors

A cursor was a row number, which means another row after a restore from an older bundle. Naming the cluster would not catch
that, and naming the generation would refuse cursors after a restore that lost nothing. A cursor instead carries a
hash of the row that it stands on. A bare number from an earlier release [is refused](bugs/bare_cursor.md).

## Tenants in URLs

Escaping is not enough behind nginx with a `/` after `proxy_pass`: it unescapes the path and resolves `..`, so the
tenant `a/../b` would be `b`. It leaves the query alone, so an unusual name goes there.
