# A stub was made before its other people were listed

The list and its tests are gone: [the ledger now decides](found_from_the_log.md).

- **Found by** a developer (a model), with [the list](shared_record_not_found.md). A tester (a model) showed it with a spread
  and one clean restart. Script: `spread_loses_bystanders`.
- **How it showed.** Ben's only record went with Ada's erasure. His own erasure later said `found: false`.
- **Cause.** Three things made a stub of a hidden record before its own purge: an earlier erasure's purge, the sweep, and a move.
  Its other people were then only in memory, and after a move only in the primary's, or in nobody's.
- **Options.** The stub could name them for a while, and would take that link into snapshots and other replicas. A purge could ask
  the primary whenever it meets such a record, and might never end while erasures keep coming.
- **Fix.** A purge leaves a record that names other people and that only a later erasure covers (`with_unlisted_people`). It stays
  hidden, as if its erasure had come just after that purge, and its own purge takes it. The sweep and a move first have the primary
  store the list (`shard/listing.py`).
- **Tests.** The three `test_a_person_is_listed_though_...` about a purge, a sweep and a move in `tests/simulation/proof/test_bystanders.py`.
- **Cost.** While later erasures wait, a purge looks each record up in the tombstones twice. A move may wait for one more commit.
- **Left.** Memory still bridges two cases, which a crash of all replicas would lose: a sweep that reaches no primary, since
  removing the text comes first; and [a call that is under way](write_in_flight_loses_bystander.md) as a very large person is hidden.

## A move while a person is hidden in steps

A lead said that a move might copy what is not hidden yet. It does, and the target's door makes stubs of it, so nothing is
served. But `FlipMove` made the census finish the hiding in one step. The mover now waits for the steps before it flips
(`test_no_range_changes_its_owner_while_a_person_is_being_hidden`). An erasure that lands just before the flip, or a backup that
is behind with its steps, still took the long step, with 969 steps' work in one. That is [fixed too](flip_hides_in_one_step.md).

## A thousand mailings

The script `mailings_erasure_stalls` erases a person who shares 1,000 records with 999 others each. It shows no bug: on three nodes and four
cores the erasure completed in 9 s, and a neighbour's slowest write took 0.8 s.

## The tenant goes next

Found by a tester (a model), with `leaving_tenant_loses_bystanders`. A listed person was erased, and the whole tenant before his
purge. The list went with the tenant, and he was certified as not found. A tenant's erasure now makes `found` null for its open
erasures of people that count nothing (`test_a_listed_person_is_not_reported_as_unknown_if_the_tenant_is_erased_next`).
