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
  A replacement of text may have been acknowledged, and a restore from folders takes any such write. So a new hold is not in force while a merge is owed.
- **Breaches are found as tombstones are indexed,** and only in tenants with a hold. If the hold is what a fork has lost, its guards are compared
  with the tombstones instead.
  A hold on `everything` has no guards, so any later erasure of its tenant counts, even one that the rescue only repeats.
- **`held` is a new status,** though earlier clients fail on one that they do not know. As a `reason` beside `stale` or `conflict`, a redaction
  that a hold refuses would pass unnoticed there.

## What a second pair of eyes found

- **A hold on 400,000 records was not in force after four minutes,** on a crowded machine. A call waits 12 s, and each repeat began another scan beside the last.
  A primary now scans once for each hold, and repeats join that.
- **Guards in the order of their records cost a page each.** For 600,000, SQLite wrote 5,396 MiB on each node, in 14.4 s of CPU. Sorted 65,536 at a time, it writes 331 MiB in 2.2 s.
- **That hold made its shard's failover take 45 s,** for all tenants. The wait protected nothing, since erasures need no primary. Only a start after a loss now waits for the whole scan.
- **A record that a restore had lost counted as a marker.** The held person's own deferred erasure took its id, so her source could not send it again, and a purger would delete her rows.
- **A lost redaction has no marker at all,** so a deletion passed. The log's subjects now decide, and only that same redaction may be sent again.
- **A hold's id could name the owner of an alias** that was its target. Shards now give the owners' ids too, as for a request.
- **A purger was told to delete a held person's row** if its record's id had been erased. The order of that erasure and the hold now decides.

## Outside rows

The cluster learns a row's people only when a purger reads it, so an erasure, deletion or redaction can pass that the row would have stopped.
The purger's question is then judged by order (`shard/writes/held_rows.py`): the hold keeps the row unless such an event came before the hold.
Erasures and redactions have positions in the log. A deletion had none.

| How to date a deletion | Why not |
| --- | --- |
| Put a hold in force only once each purger has read its store | A purger that is down would make every hold fail, and a row that is written later is still unread. |
| Compare the marker's `deleted_ms` with the hold's time | That clock is coarse, and may lose time. |
| Store the log's position in the marker | It was built first. An erasure takes the marker's body, and a restore loses it. Guessing from the row's key was then wrong in both directions. |
| **Let the newest hold guard a digest that stands for the deletion** | It needs no new format. It costs an entry for each call that deletes, only in a tenant with a hold. |

[Ending guards](ending-guards.md) has what became of the flat set of guards.

## Costs

A tenant with no hold pays one look in a dictionary for each plan, proposal and erasure, and no query.

`python benchmarks/holds.py` ran once, with three nodes and the client on four cores that a soak test and the second run shared. A plain write took
27 ms there, so read these as ratios. They are the least and the most of up to five calls, in ms.

| Call | A million records on one shard | 5,000 tenants, each with a hold |
| --- | --- | --- |
| A write; an erasure, with no hold | 27 to 28; 23 to 26 | |
| The same of other people, beside holds | 20 to 22; 21 to 23 | |
| A write of a new held record, which logs a guard | 38 to 43 | |
| A hold on one person | 84 to 119 | 107 to 166 |
| On one with 100,000 records; its repeat | 10,079; 2,180 to 2,706 | |
| On 10,000 people with 90,000 records | 11,521 | |
| On everything, during the purge of those | 2,932 | |
| A deferral; 9,995 in one call | 35 to 58; 3,870 | |
| A release with no deferral | | 48 to 178 |
| With 10,000 | 1,003 | |
| A page of the list | 97 to 226 | 29 to 100 |

`benchmarks/many_tenants.py` ran under [these conditions](requests.md#costs). Among 50,000 tenants it was stopped when about 42,000 had a hold, at a steady 105 a second.
The nodes used 2.4 cores between the calls, probably for the night's summaries, so only the page's CPU time stands out of the noise: 121 ms.

| Median, in ms | 500 holds | 42,000 |
| --- | --- | --- |
| A hold | 114 | 100 |
| A release | 45 | 33 |
| A tenant's list | 1 | 1 |
| A page of the list | 19 | 218 |
| The whole list, once at the larger size | 32 | 5,063 |

Each page looks at every hold, in steps, so the whole list is quadratic. That is left. The voters' look for unfinished holds took 18 ms in one piece
at 50,000, every ten seconds and in a process that serves searches. It now goes 1,024 tenants at a time.

A new primary does the work of a repeat before it takes writes, so a hold on 100,000 records delays its shard's failover by about that much.

## Checks

`tests/simulation/holds.py` races holds, writes, erasures and releases under the random faults, through spreads and restores. It checks that nothing held is
lost, and that every deferred target is erased after its release. Three planted mistakes trip those checks, and 45 seeds passed. The suite runs four, and `EFFACE_HOLD_SCHEDULES` sets more.
