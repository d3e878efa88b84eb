# A build was set aside after `reembed`, with no new try

- **Found by** a tester (a model), as a lead, and reproduced in the simulation. It came with [a fix](reembed_skips_failing_build.md), so no release had it.
- **How it showed.** A build struck out after one `reembed`, and its text waited to be embedded in its place. The operator mended
  the worker and ran `reembed` again, or posted the artifact again. The text was embedded, and the build was then set aside untried.
- **Cause.** In that state the item's job is an embedding that is due, so there seemed to be nothing to take back.
- **Fix.** `states.taken_back` marks the build as due after the embedding. The embedding stays first, so the old vector does not
  wait for the build again.
- **Test.** `test_a_build_that_waits_to_be_set_aside_is_tried_again`
- **Cost.** An embedding of that artifact that is under way is done again.
