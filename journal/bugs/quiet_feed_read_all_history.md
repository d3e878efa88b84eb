# A quiet tenant's poll of the feed read every other tenant's events

**Found by** a tester (a model), with the script `quiet_tenants_feed_scans_all`.

**How it showed.** An empty poll took 45 ms of the coordinator after 100,000 erasures, in one step. At 30 million it would take 13 s.

**Cause.** The query filtered by tenant as it scanned, and the cursor moved only to an event that was shown.

**Fix.** The table `events_by_tenant` is an index, which a trigger keeps. Moving the cursor would not have bounded a first poll, and a bounded scan would give empty pages before the feed's end.

**Test.** `test_a_quiet_tenants_poll_of_the_feed_costs_no_more_as_others_erase`.

**Cost.** One more row for each event, of which a call's erasures have up to four. The first start fills the table from the ledger's history.
