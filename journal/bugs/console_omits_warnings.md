# The console showed none of the cluster's warnings

**Found by** a tester (a model), in a browser.

**How it showed.** With a custodian whose purger never ran, Cluster still said "Healthy" after five minutes.

**Cause.** The page read `problems`, and not `warnings`.

**Fix.** It lists the warnings, and says "Needs attention" while there is one.

**Test.** `test_the_clusters_page_names_a_custodian_that_holds_up_erasures`.

**Cost.** Nothing.
