# Lease calls for two recipes in turn starved a tenant

- **Found by** a tester (a model), with the script `alternating_leases_starve_tenant`.
- **How it showed.** One program asked for `embed` and `summary` jobs in turn. A ticket got no turn in 65 s, while 9,344 jobs
  of another tenant were done.
- **Cause.** One counter chose the first store for all callers, so each kind of call only ever began at every second store.
  Shards and recipes were chosen the same way.
- **Fix.** `Rota` keeps a turn for each kind of caller, in all three places.
- **Test.** `test_calls_for_two_recipes_in_turn_starve_no_tenant`,
  `test_workers_that_alternate_each_go_through_all_their_recipes`
- **Cost.** None.
