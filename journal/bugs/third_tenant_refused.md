# Two large erasures in one shard refused a third tenant's reads

- **Found by** a tester (a model). Script: `third_tenant_refused`. It came with [the steps](big_person.md).
- **How it showed.** While two tenants each hid 150,000 records, a third one's gets and suggestions got 503.
- **Cause.** The board had one number for each shard, which for two tenants said only "several". The gate then shut for all,
  while the store made only those two wait.
- **Options.** Making all wait would still fail them after 2 s. A few bits for each tenant would fail some by chance.
- **Fix.** The board has 64 cells for each shard, one for each tenant that is hiding.
- **Tests.** `test_a_third_tenant_goes_on_while_two_hide_a_person_each` and `test_the_shared_counters_miss_no_tenant_that_hides_however_many_do`.
- **Cost.** None while nobody is being hidden. If over 64 tenants of one shard hide over 8,192 records each at once, the gate still shuts for all.
