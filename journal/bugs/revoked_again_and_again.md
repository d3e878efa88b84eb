# After a crash loop, a node was revoked again and again

- **Found by** a model, in the logs of [a test that failed now and then](crash_loop_test_raced_eviction.md), which showed a revocation every 9 s.
- **How it showed.** With `evict_after_s` at 8, a node whose store had kept ending never became healthy, though its folder was mended.
- **Cause.** After four short boots a node calls itself sick until a boot has lasted 10 s. It was revoked for that after 8, which ended
  the boot early, and so the next began as sick. This takes an `evict_after_s` of about 10 or less; the default is 3,600.
- **Fix.** A boot says so for half of `evict_after_s` at most. Sickness still adds up over the boots of a real crash loop.
- **Not chosen.** Not counting boots that end on purpose: a node that kept restarting itself would then be neither sick nor away, and hold erasures up.
- **Test.** Both tests of a store that ends at every start, in `tests/cluster/test_failing_folders.py`, now end by waiting for health.
- **Cost.** None.
