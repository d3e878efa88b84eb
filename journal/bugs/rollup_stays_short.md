# A roll-up never regained a summary that it had gone on without

- **Found by** a tester (a model), with the script `rollup_stays_short`.
- **How it showed.** A summary was set aside with no content, and was later cured by a new post. Its roll-up lacked it for
  good.
- **Cause.** Children were queued only when their parent had content before. `jobs retry` made up for that by itself, and no
  other cure did.
- **Fix.** Whenever an artifact gains content, `states.children_to_refresh` queues its children. The special case in `jobs
  retry` is gone.
- **Test.** `test_roll_ups_regain_a_summary_that_they_went_on_without`, with five cures.
- **Cost.** A child is also rebuilt when a parent that was posted anew with no content has been built.
