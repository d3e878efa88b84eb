# An edit did not queue a first build that was set aside

- **Found by** a tester (a model), with the script `edit_leaves_build_set_aside`.
- **How it showed.** The bad ticket's text was replaced, and its summary stayed away.
- **Cause.** Only artifacts with content followed edits.
- **Fix.** `states.can_refresh` and `queue_refresh` also take an artifact that is set aside.
- **Test.** `test_an_edit_queues_a_first_build_that_is_set_aside`
- **Cost.** None.
