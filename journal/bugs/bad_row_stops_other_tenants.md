# One row stopped every tenant's erasures

Found by a tester (a model), with the scripts `bad_row_stops_other_tenants`, `foreign_key_stops_other_tenants`,
`foreign_key_stops_all_tenants`.

**How it showed.** A row with no subject, or one that a foreign key held, kept other tenants' erasures waiting.

**Cause.** The oldest tasks always came first, and one statement deleted all tenants' rows.

**Fix.** Stuck tenants' tasks come last, a refused deletion is halved, and a sweep may leave a tenant out. `status`
names the custodian.

**Test.** `test_trouble_holds_up_only_its_own_tenants_erasures_and_is_shown`,
`test_a_stuck_tenants_tasks_give_way_and_many_replies_share_one_read`.

**Cost.** An entry of the log for each try of a stuck task.
