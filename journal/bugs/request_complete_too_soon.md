# A request was complete while something of hers stayed in a tenant that had not matched

Found by a tester (a model), by comparing what a request matches with what a plain erasure takes.

**How it showed.** `profile/ada@x.org` stayed, and was in no page of her data, if it had been rebuilt after her last record went with
another person. And a request was `complete` while her earlier erasure in another tenant still waited for an outside store.

**Cause.** A match looked only at living records and markers.

**Fix.** An artifact that has her in its id matches too. An erasure request that matches anybody also takes in the unfinished
erasures of its ids. Those are found by their tombstones: a first try went by stubs, which forget her before a custodian has signed.

**Tests.** `test_she_is_matched_by_an_artifact_that_was_rebuilt_under_her_name`, `test_it_is_not_complete_before_her_earlier_erasure_in_another_tenant`.

**Left.** An earlier erasure of an alias' owner is not waited for, since her aliases went when she was blocked. The manual says so.
