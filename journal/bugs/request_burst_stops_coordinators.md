# A burst of privacy requests stopped every coordinator

**Found by** a tester (a model), with the script `alias_request_burst_stops_coordinators`.

**How it showed.** Of 8,000 requests in tenants with aliases, about a thousand were acknowledged in three minutes, and nodes restarted as out of touch.

**Cause.** Every try had the coordinator go through all open erasures, in one step, to name the tenants that the request must wait for. Each request also took
an entry of the control log to itself, and requests could take all of the allowance that plain erasures have.

**Fix.** A request names the tenants that have aliases, and asks nothing. Only a status whose own erasures are complete looks for an earlier one, and
`erasure/unfinished.py` begins where its last look ended. Requests with different ids share an entry. They take at most half of the urgent allowance.

**Test.** `test_requests_share_entries_of_the_log_and_no_try_looks_through_the_open_erasures`. The script now has all 8,000 acknowledged in 66 s, on four crowded cores.
