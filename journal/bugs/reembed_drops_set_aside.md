# `reembed` dropped a rebuild that was set aside

- **Found by** a tester (a model), with the script `reembed_drops_set_aside`.
- **How it showed.** The summary left `jobs list`, and kept for good the text that an edit had removed.
- **Cause.** `reembed` overwrote the artifact's one job with an embedding.
- **Fix.** `states.to_reembed` takes back what is set aside, and never replaces a build.
- **Test.** `test_reembed_keeps_a_rebuild_that_is_set_aside`
- **Cost.** None.
