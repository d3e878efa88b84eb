# Under overload, a quiet tenant's filtered searches were refused first

**Found by** a tester (a model), on real nodes.

**How it showed.** While one tenant overloaded a node, 149 of 149 of a neighbour's searches with `filter.subject` got 429.

**Cause.** A search that the batch could not answer at once was set aside until the rest of the batch was done. So it lost
the place that its tenant's turn gave it, and under overload no batch is finished.

**Fix.** What is set aside runs before the rest of its batch.

**Test.** `test_a_quiet_tenants_filtered_searches_are_not_refused_first` in `tests/cluster/test_overload.py`.

**Cost.** None.

**What that missed.** On a machine with a load of 100, the test served only 34 of 50, since a batch that gets no slice at all is
refused whole. A rule that spared tenants with one search in such a batch failed too, as a tester (a model) showed with
`quiet_tenant_refused_beside_three`: beside three busy tenants, 27 to 43% of a quiet one's searches got 429.

**The cause of both.** One batch is too small to show who is busy.

**The second fix.** While searches are late, `server/http/favour.py` counts how many each tenant is served, halving every second.
A search that is due to be refused waits once more, ahead of all others, if its tenant has had under half as many as the
busiest. In three runs of the script, none of the quiet tenant's 518 searches was refused.

**Its test.** `test_a_quiet_tenant_is_served_however_many_others_overload_it` in `tests/http/test_batches.py`.

**Its cost.** Such a search may wait 25 ms longer for its refusal. It counts searches, and not what each costs.

That queue has since become part of `server/fair_queue.py` ([One queue for searches](../search-queue.md)), which passes the same test.
