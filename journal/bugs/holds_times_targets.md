# A reply repeated every hold for every target

**Found by** a tester (a model), with the script `many_holds_huge_reply`.

**How it showed.** With 1,000 holds on everything, an erasure of 10,000 targets had a reply of 2.5 GB, and other tenants' calls waited for up to 13 s.

**Cause.** `held_by` grew with the product of two limits, in erasures, previews and look-ups alike.

**Fix.** The targets of a call share 50,000 ids. So up to 50 targets list all their holds, as before, and each of 10,000 lists five.

**Test.** `test_the_targets_of_a_call_share_a_bound_on_the_holds_that_they_list`.
