# Ending a guard

## The problem

A primary logs a [guard](holds.md) before it stores a held record, and the write may then fail. Guards were a flat set that only a release
emptied. In a race of a write with an erasure, 49 of 57 bystanders stayed deferred for as long as the hold lasted.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Log the guard after the write | An erasure in between takes a record that the reply calls held. The model shows it. |
| Log each guard with its record, and let the write take it back | A primary that dies takes nothing back, and the guards that 0.4.0 has logged name no record. |
| Let a primary end its own guards while no write is under way | A guard is shared by all shards of a tenant, and ranges move. One shard cannot know that no other relies on it. |
| Ask all primaries, and then end the guard | A write that finds the guard logs nothing, so it can be stored between the answer and the end. |
| **Put the guard in doubt, ask all primaries, and end it unless a write has renewed it** | |

A guard matters only once it defers somebody. So the deferral itself is the doubt, and writes pay nothing for guards that nobody meets.
It cures every cause alike: a refused write, a failover, a link that came to nothing, and a guard from 0.4.0.

1. `Defer` puts its targets' guards in doubt. They still stop erasures, but a write that needs one logs it again, which renews it.
2. Each primary applies the log that far, ends its earlier writes, and says whether a held record backs the guard (`shard/writes/backing.py`).
3. `JudgeGuards` ends an unbacked guard if the doubt is older than the question and has not been renewed. Otherwise it begins a new doubt.
4. The call then erases whoever is free. What it leaves, the voters find in the table of doubts.

A primary is unsure while the digest has a pending link, or a former member has yet to be merged. The person then stays deferred, and the voters ask again.
A verdict is not rescued from a fork, since a guard too many is safe. A preview asks the same question and logs nothing.

## What the model showed

`models/holds.py` now has a write that fails, and a hold that is never released, in up to 2,500 states.

- **A wrong guess: that doubting at the deferral is enough.** A guard that was proposed twice can land after the verdict, and defers the person again.
  So a new guard of somebody who is deferred begins in doubt.
- A write that trusts a doubted guard, a verdict that ignores a renewal, and an answer from a primary that lags each lose a held record.

## Costs

A write in a tenant with a hold makes one more query. A guard that is backed, as nearly all are, costs a deferral one call to each primary and one entry.

These ran on three nodes with 20,000 records, half of them held, on eight cores of a crowded machine. They are the least and the most of three rounds of 20 calls,
in ms for each call. Two earlier pairs of runs agreed, but for stalls of seconds from an unrelated fault in appending.

| Call | 0.4.0 | Now |
| --- | --- | --- |
| A write of a new held record | 39 to 46 | 40 to 44 |
| A preview of somebody in a held record | 13 to 14 | 16 to 18 |
| His deferral, with the deletion of his artifacts | 37 to 39 | 55 to 60 |
| 5,000 deferrals in one call, once | 861 | 1,317 |
| A deletion beside a hold, which [is now dated](holds.md#outside-rows) | 25 to 27 | 46 to 48 |
