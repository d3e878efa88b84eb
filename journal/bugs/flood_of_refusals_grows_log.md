# One token's refusals grew the log by an entry for each tenant

**Found by** a tester (a model), with the script `flood_of_refusals_grows_log`. It came with [a
fix](killed_process_loses_look_ups.md).

**How it showed.** A `read` token that was refused for 300 tenants in turn added over 2,000 entries in two minutes.

**Cause.** Each new line of the trail was logged at once.

**Fix.** A token calls for ten such entries a minute at most. Its further calls are counted as repeats are.

**Test.** `test_a_token_that_is_refused_for_many_tenants_adds_few_entries`.

**Cost.** Past those ten, a killed process can lose which tenants the token asked about.
