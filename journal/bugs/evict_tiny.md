# Settings with no sane bounds

- **Found by** testers (models). Scripts: `evict_tiny`, `huge_setting_gives_500`, `bad_settings_500`.
- **How it showed.** `evict_after_s=0.0001` was accepted, and every node then restarted about 37 times a minute. An integer
  over 64 bits, and a place that was no text or held a NUL, got 500.
- **Cause.** Any positive number was taken, though no key's lease can be renewed in such a time. Integers had no upper bound,
  and MessagePack overflowed. A place was expanded before its type was checked.
- **Fix.** `evict_after_s` is 2 to 43,200, and `purge_interval_s` at most 7,200: with more, an erasure that waits for a dead
  node could pass 24 hours. Integers must fit the log, and a place must be text. Each gets a 400 that names it.
  Files and the log may still hold what earlier releases took. The nearest value within the bounds is then in force.
- **Tests.** `tests/cluster/test_settings.py`: `test_a_change_that_cannot_be_made_changes_nothing` and
  `test_a_cluster_that_has_stored_a_value_outside_the_bounds_works_with_the_nearest`.
- **Cost.** A node can no longer be away for more than 12 hours and keep its replicas. With `evict_after_s=2`, a stall of
  1.8 s still restarts a node: the bound only makes sure that the setting can be undone.
