# A reply repeated every hold for every target

**Found by** a tester (a model), with the script `many_holds_huge_reply`.

**How it showed.** With 1,000 holds on everything, an erasure of 10,000 targets had a reply of 2.5 GB, and other tenants' calls waited for up to 13 s.

**Cause.** `held_by` grew with the product of two limits, in erasures, previews and look-ups alike.

**Fix.** The targets of a call share 50,000 ids. So up to 50 targets list all their holds, as before, and each of 10,000 lists five.

**A sibling.** Each page of all tenants' holds went through all of them, so listing 42,000 took 5 s. A serving process now keeps them in order once it has listed them
(`test_a_page_of_holds_costs_no_more_as_holds_are_added_and_follows_their_changes`).

**Test.** `test_the_targets_of_a_call_share_a_bound_on_the_holds_that_they_list`.
