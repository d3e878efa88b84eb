# Legal holds

## The problem

In a trial, a record was marked as held in its `meta`. Another participant's erasure destroyed it, and a redaction destroyed a second one.
So a list of people that is checked at the request is not enough: the hold must know who else each record names, and must stop writes too.

## Options

These were weighed against the code. Only those in bold were built.

| Question | Option | Why not |
| --- | --- | --- |
| When is it decided? | Hide, and put the purge off | The door strips a covered record at every start and copy, and receipts count by position. |
| | Keep a copy as evidence | `complete` would be false, and a purger would still delete the user's own rows. |
| | **Before the tombstone, by whoever appends** | |
| What does whoever appends do? | Turn an `Erase` into a deferral | It would also have to split the lowered ids and the addresses that are sought, and say what it had done. |
| | **Refuse, so that the proposer sorts again** | |
| Where do guards lie? | In the cluster state | One agent's 100,000 records would be in every process and checkpoint. |
| | As pairs of a record and a subject, shared by all holds | After a release they go stale, and a later hold would defer people who have left the record. |
| | **As a flat set of digests for each hold, in the log's database** | |
| Who erases after a release? | Only the release's entry | 100,000 deferrals do not fit, and a deferral may land just after it. |
| | **That entry as far as it goes, then the call, then any voter** | |

## What the model showed

`models/holds.py` has a hold, a write that adds a subject, a deletion, an erasure and a release, in about 700 states.

- **A wrong guess: that a guard must never precede an erasure in one entry.** The plan was to give each guard an entry of its own, or to sort them last.
  The planted mistake passed. A primary applies whole entries and plans again, so it meets the tombstone before it stores anything. Guards
  therefore share entries freely, and a held tenant's writes do not queue before its neighbours' erasures.
- **A primary must read guards only as far as it has applied the log.** The node's database may be ahead. It would see the guard, miss the
  tombstone just before that, and acknowledge a record that is about to die. A serving process may read ahead, since the appender decides.
- Without the voters' duty, a deferral that lands after the release is never erased.

## What it took besides

- **A redaction is refused only by its primary.** Once staged it must be logged, or the next primary would never become writable. So placing a hold first
  finishes the staged ones, and they win.
- **A pending link strikes its record,** even if the write failed. So linked subjects are guarded too.
- **Her other records are chosen by the holds' targets, not by the guards.** While a hold is being placed, her held records have no guard yet.
- **The deferral is logged before those are erased.** In the other order, the reference's case would be whole for a moment. A second command
  says that they are gone, so that a repeat spares her later writes, and any node can finish.
- **A late merge** brings writes that were never committed. It drops the deletions of held records, since the bundle has every one that was acknowledged.
  It still takes a replacement of text, which may have been acknowledged before the hold.
- **Breaches are found as tombstones are indexed,** and only in tenants with a hold. If the hold is what a fork has lost, its guards are compared
  with the tombstones instead. A hold on `everything` has no guards, so in that direction it shows no breach. Nor does a rescued redaction.
- **`held` is a new status,** though earlier clients fail on one that they do not know. As a `reason` beside `stale` or `conflict`, a redaction
  that a hold refuses would pass unnoticed there.

## Costs

A tenant with no hold pays one look in a dictionary for each plan, proposal and erasure, and no query.

