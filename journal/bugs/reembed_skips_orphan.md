# `reembed` passed over a roll-up that had no parent left

- **Found by** a tester (a model), with the script `reembed_skips_orphan`.
- **How it showed.** It kept the old model's vector, though `reembed` counted it as queued. No release had this.
- **Cause.** An artifact has one job. `reembed` queued the build, which was set aside again at once.
- **Fix.** `reembed` queues an embedding for such a roll-up, in place of the build. One whose build a worker keeps failing is
  [another case](reembed_skips_failing_build.md).
- **Test.** `test_reembed_embeds_a_roll_up_that_has_no_parent_left`
- **Cost.** Such a roll-up leaves the list of what is set aside.
