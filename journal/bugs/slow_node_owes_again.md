# Beside two very slow disks, erasures waited for half an hour

**Found** in the simulation, while looking for the cause of [a burst that did not complete](../full-cells.md).

**How it showed.** Six nodes, of which two took 0.8 s for a sync and 0.15 s for a read, and were not named slow since they were busy. With `evict_after_s=120`,
twenty erasures took 1,151 and 2,169 s with two seeds. Each time a node was revoked in the end. Writes went on.

**Cause.** Such a node answers a probe, joins, misses a batch and is dropped, every 20 s or so. It never catches up, and so cannot sign.
Its other way out is [to delete its copy](one_link_revokes_living_node.md), and that failed twice over.

- The time for which it had been shut out began again each time that it joined.
- Once it had deleted a copy, its primary took it back at the next probe. It was then a holder with no receipt, and the count towards its revocation began again too.
  An erasure completed only if all its shards happened to be without both nodes at one moment.

**Fix.** The count rests while the node is a member, and goes on afterwards. A node that has deleted its copy stays out until the erasures that were then open have all their receipts,
unless writes need it, and for at most `evict_after_s` or 15 minutes. The same two seeds take 184 and 223 s, and nobody is revoked.

| Option | Why it lost |
| --- | --- |
| Count the deletion as a receipt for the next copy too | A certificate would list a replica that nobody had verified |
| The node refuses probes | It cannot tell that a member has just died, so writes would have waited |
| Stay out for a fixed time | Usually the erasure completes with the deletion, and the shard would lack a replica for nothing |

**A wrong guess.** A learner's verification is void after any change of its shard's members, and we first blamed that. Our model made every try as long as the first.
A second try is incremental, and with that modelled it was not what held the erasures up.

**Tests.** `tests/simulation/availability/test_stragglers.py`.

**Left.** A slow node that is not named gets the lead back whenever it has caught up. One shard had 28 terms in 480 s, and each voids the verifications under way.
