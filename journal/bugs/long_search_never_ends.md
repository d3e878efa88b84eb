# One long search started again for ever

**Found by** a tester (a model), with `long_search_never_ends.py`.

**How it showed.** A keyword search of half a second took 65 s while small tenants were erased, four a second. An erasure of its
tenant stayed open all that time, and another tenant's long search got no reply.

**Cause.** `IndexReader._pinned` began again whenever any slice on the node had closed, or the writer had taken its pin back, with
no bound. Erasures and the queue of long searches both wait for the search that runs.

**Fix.** A search is spoiled only if its own slices have other parts at its end. While the pin is held, no new part can have an old
one's address. A long search begins at most twice in a turn. It then goes back to the queue, passes the gate again, and gets 429
once its patience has run out. Making the writer wait for it was rejected, since a purge must not depend on a reader.

**Tests.** In tests/simulation/reads/test_long_searches.py: `test_a_long_search_does_not_start_again_because_another_tenants_slice_closes`,
`test_an_interrupted_search_is_whole_in_a_later_turn` and `test_a_search_that_is_always_interrupted_is_refused_and_holds_up_nobody`.

**Cost.** A search of over 200 ms, in a tenant that purges without pause, gets 429 after 5 s where it used to wait.
