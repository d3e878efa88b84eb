# A cluster of the first releases was restored with no word of what that cannot ensure

**Found by** a model that read the known issues. It has no script.

**How it showed.** The recorded bundle of e2178d0 restored as any other, though its nodes would serve again if started, and its log
does not say whom records gained.

**Cause.** The restore checked only that no old node answered at that moment.

**Fix.** It needs [the operator's word](../restore-on-trust.md), which certificates list. The old programs, and what they never logged, are beyond any fix.

**Tests.** `test_a_cluster_whose_nodes_would_serve_again_is_restored_only_on_the_operators_word`. `tests/upgrade/test_releases.py` restores every release's data on real nodes.

**Cost.** `--trust-backup`, for bundles that b758bfc or e2178d0 wrote last.
