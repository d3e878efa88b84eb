# A node whose store ended at once never said so, and its test passed by luck

- **Found by** a model that ran the suite on crowded cores: `test_the_first_node_is_revoked_if_its_store_ends_at_every_start` failed 2 runs of 14.
- **A wrong guess.** We blamed the cold start, which left too little of the 8 s to the eviction, and had the test end only the store. That passed 24 runs of 24.
  Then we took the eviction away, and the node said nothing through 60 boots, in 2 runs of 2.
- **Cause.** The store ended about 0.3 s into each boot, before the steward's first heartbeat. So the node counted as away, and the status named no cause.
  By the logs, the test had seen the message only after the revocation, when the store waits for a key. If the revocation fell within a boot, the steward was named instead.
- **Fix.** In a crash loop, the pause before a store's next start comes within the boot, while the other processes run and report.
- **Tests.** The old test, with its cold start and its limits, is now two. One checks the revocation.
  `test_a_node_whose_store_ends_at_every_start_says_so_and_is_well_once_it_has_been_revoked` checks the message before any eviction can come, and failed without the fix.
- **Cost.** Such a node counts as sick where it counted as away. During that pause, of up to 2 s, the death of another process does not end the boot.
