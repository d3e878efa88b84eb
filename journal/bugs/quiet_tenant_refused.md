# Under overload, a quiet tenant's filtered searches were refused first

**Found by** a tester (a model), on real nodes.

**How it showed.** While one tenant overloaded a node, 149 of 149 of a neighbour's searches with `filter.subject` got 429.

**Cause.** A search that the batch could not answer at once was set aside until the rest of the batch was done. So it lost
the place that its tenant's turn gave it, and under overload no batch is finished.

**Fix.** What is set aside runs before the rest of its batch.

**Test.** `test_a_quiet_tenants_filtered_searches_are_not_refused_first` in `tests/cluster/test_overload.py`.

**Cost.** None.

**What that missed.** On a machine with a load of 100, the test served only 34 of 50, since a batch that gets no slice at all is
refused whole. Up to four tenants that have one search each in such a batch are now served, if another has most of it.
