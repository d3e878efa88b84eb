# Crowds of large reads all ran at once, were sent again, and ran on for nobody

**Found by** a tester (a model), with the scripts `many_lists_fill_coordinator` and `request_burst_all_fail`.

**How it showed.** 400 lists of 10,000 erasures all got 503, and grew a coordinator by 2.8 GB. 300 privacy requests over 8,000 tenants made other
tenants' writes fail, and the stores worked on after the callers had gone.

**Cause.** Calls between processes had no admission, and no way to end. A slow read was sent to every replica.

**Fix.** See [admission](../admission.md). Previews, pages of access data, counts, look-ups for holds, the audit trail, events, heads and a case's signed list had the same fault.
An HTTP read now also ends when its connection is lost. A primary asked the bundle through one more member after each second, however slow
the bundle was for all. It now waits twice as long as the last answer took, up to 10 s.

**Tests.** `tests/simulation/availability/test_large_reads.py`, `tests/base/test_admission.py`,
`test_a_large_read_ends_when_its_caller_has_gone_and_no_other_call_does` and `test_a_read_ends_when_its_client_has_gone`.

**A regression of this fix,** found by a tester (a model) with `previews_shut_out_other_tenants`. Large previews of three tenants kept all 16 places
of a store for up to 30 s, so a small tenant's lineage waited 9 to 10 s. That line now has 8 spare places, for tenants that hold none.
So up to 24 previews run at once, and a tenant still waits if ten or more others keep them all.
The test is `test_long_previews_of_a_few_tenants_do_not_shut_out_another`.
