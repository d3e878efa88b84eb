# One token's refusals grew the log by an entry for each tenant

**Found by** a tester (a model), with the script `flood_of_refusals_grows_log`. It came with [a
fix](killed_process_loses_look_ups.md).

**How it showed.** A `read` token that was refused for 300 tenants in turn added over 2,000 entries in two minutes.

**Cause.** Each new line of the trail was logged at once.

**Fix.** A token calls for ten such entries a minute at most. Its further calls are counted as repeats are.

The next tester saw that ten refusals could use up the ten, and so hide a look-up (`eleventh_look_up_leaves_no_line`).
Refusals and each kind of look-up now have ten each. The script's own case, 30 tenants in a row, still loses 20 of their
lines at a kill: listing each before its reply is the flood again.

**Test.** `test_a_token_that_is_refused_for_many_tenants_adds_few_entries`.

**Cost.** Past those ten, a killed process can lose which tenants the token asked about.
