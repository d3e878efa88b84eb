# A test of the console previewed an erasure while it was being counted

- **Found by** a developer (a model), who ran the tests on crowded cores. `test_a_typo_that_was_blocked_is_not_later_called_erased` failed.
- **Cause.** It erased and previewed at once. While an erasure is purging or verifying, a preview may not know whether it took
  anything, and the console rightly says only "already blocked". The simulation shows that span with no load at all.
- **Fix.** The test waits until both erasures are complete, and asserts what it did before. The product is unchanged.
- **Test.** `test_a_preview_tells_a_blocked_typo_from_a_person_and_is_never_wrong_during_the_purge` keeps the earlier moment, at which
  the console's test often looked. It wants the exact answer before the purge and after it, and no wrong one between.
- **Cost.** None.
