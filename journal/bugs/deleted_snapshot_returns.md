# A deleted snapshot came back

- **Found by** a tester (a model), with the script `deleted_snapshot_returns`.
- **How it showed.** With the hub paused, a snapshot was taken and deleted. The hub woke, and the snapshot was listed again
  under its old id and time, with today's data.
- **Cause, fix and cost.** The hub's late copy of `TakeSnapshot`, as in [refused_delete_lands](refused_delete_lands.md).
- **Test.** `test_a_copy_that_the_hub_gets_late_is_not_appended_again` in `tests/simulation/control_log/test_proposals.py`.
