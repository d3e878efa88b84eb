# Redaction

**The problem.** In a trial as a help desk, a card number that had been edited out of a ticket came back in a summary, in a late event and
in a restore. A ticket that had been given to the wrong requester went with that person's erasure, since subjects only grew.

## A new item key

| Option | Outcome |
| --- | --- |
| A tombstone with a revision | Slots, snapshot indexes, both verifiers, remote records, logged subjects and reached ids would each have to compare it. `models/redactions.py` loses the ticket when the logged subjects do not. |
| Erase the old version, and then store the new one | It needs one entry of the log and no staged item. But a failover between the two loses the ticket, as the model shows. |
| **Store the new version under a new key, and erase the old key** | Every purge and verifier stays as it is, and a look-up that forgets the new key finds only a stub. |

`Redact` is a subclass of `Erase`, so the ledger, the caches, the bundle and the rescue from a fork took it with no change. It does not name the old key.
The index works that out, and lets the highest revision win, so a redaction that is logged twice or late cannot leave two living keys.
The model first linked the new key to all old and new subjects. The new item's own subjects already cover it, so only the id and the dropped ones are linked.

Artifacts follow the record by a stored change of their parents (`shard/jobs/reparenting.py`). Following the old key only when a build is handed
out would be less code, but an erasure of the record before any worker came would then have missed the waiting artifact and its id.

## An artifact's `meta`

A rebuild keeps `meta`, which may quote the removed text. Comparing it with the old text cannot work, since an earlier edit may have taken that
text away already. So a redaction drops the `meta` of every artifact that it reaches. The cost is that filters on `meta` miss the artifact until
it is posted again. At first `meta` was [not reached after a plain deletion and a rebuild](bugs/meta_of_a_former_parent.md).

Snapshots keep `meta` in a row of its own, which goes with any erased source unless the living artifact has the same `meta`. Dropping it always
would have been simpler, and would have cost every restored summary its `meta` after any erasure.

## What went wrong

- The link was first appended under the slice's `writing` lock, and only if no erasure had come since the plan. Redactions are erasures, so they
  made each other link twice, one at a time, and the tenant's other writes waited. On two crowded cores, 40 a second had a median of 655 ms.
  An unused key may be struck at no cost, so the link is now unconditional and needs no lock.
- Hiding the old item and showing the new one in one step of the store's loop was not enough, since other processes search meanwhile. During 399
  redactions on a real node, 280 of 48,992 searches found neither version. The simulation cannot show that. With one replacement in the index, none of 34,824 did.
- A repeat with the same `seen` was taken for a write that had been replaced, since the stored version has a field that no draft has.

## Figures

`experiments/benchmarks/redactions.py`, with three nodes on 14 cores of one machine, one tenant on two shards, and every record in a summary. Each row is one run.

| Records | Redactions a second | Erasures a second | To `blocked`: median | p99 |
| --- | --- | --- | --- | --- |
| 1,000,000 | 20 | 0 | 23 ms | 39 ms |
| 1,000,000 | 133 | 0 | 71 ms | 306 ms |
| 20,000, on two crowded cores | 10 | 0 | 45 ms | 127 ms |
| 20,000, on two crowded cores | 10 | 50 | 64 ms | 110 ms |

A redaction takes two entries of the log and a commit, and a batch shares them. When erasures or redactions overlap, entries are 25 ms apart.

CPU time was too noisy to show what other calls pay. A write took 9% more after the first two runs, and 15% more in a control with no redaction.
So these are the function calls in all processes of three simulated nodes, after 500 erasures or 500 redactions:

| | Before | With erasures | With redactions |
| --- | --- | --- | --- |
| A write of one record | 5,332 | 5,349 | 5,482 |
| A write of 100 | 92,750 | 93,229 | 93,847 |
| A search | 608 | 612 | 608 |

A store process that meets a tenant with redactions keeps 1 MB of flags, which spare nearly all other keys a query.

## A burst of redactions

At 133 a second, each of the two entries waited 26 to 31 ms, and a third of the log processes' samples were in checkpoints. The fallback for a slow bundle also woke
when the bundle answered, so every link had all nodes sync their logs. In the simulation, 200 redactions caused 324 such calls, and now cause none. The gap before a redaction's entries also fell from 25 to 8 ms,
which raised the entries from 67 to 173. The two changes were not measured apart.

On a million records, the first round's median and p99 went from 85 and 139 ms to 64 and 106 ms. That is one run each, of different lengths, and only the earlier one was instrumented.
Later rounds still have a p99 of about 470 ms, even at 50 a second. They probably meet the rebuilds of the round before, but that is not confirmed.
Making the link durable during the commit left the simulated p99 as it was, and was not kept.
