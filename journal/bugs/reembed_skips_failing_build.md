# `reembed` left the old model's vector on an artifact whose rebuild kept failing

- **Found** in the fix of [reembed_skips_orphan](reembed_skips_orphan.md).
- **Cause.** An artifact has one job. `reembed` left its vector to the build, which was set aside again.
- **Fix.** `reembed` marks such an artifact. When its build strikes out, its text is embedded, and the build is set aside then.
- **Test.** `test_reembed_embeds_an_artifact_whose_rebuild_keeps_failing`
- **Cost.** One more field in an artifact's detail. The build is not listed as set aside until an `embed` worker has run.
