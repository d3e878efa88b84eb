# Nodes that shared the default places warned that there are no backups

- **Found by** a tester (a model).
- **How it showed.** Nodes on several addresses ran from one folder. Until the first snapshot, `efface status` said that they
  share no `snapshot_dir` and no `bundle_path`.
- **Cause.** The warning went by the settings alone: a relative place and more than one address.
- **Fix.** Nodes that have found one bundle at a relative path have their folders side by side, and give no warning.
  They still warn if only `snapshot_dir` is relative. So does `efface init`, which cannot know.
- **Test.** `test_nodes_on_several_addresses_that_share_the_default_places_are_not_told_otherwise`.
- **Cost.** If only the bundle's own folder is a shared mount, nothing says so before the first snapshot fails.
