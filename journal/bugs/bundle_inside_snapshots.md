# A link led the bundle into the snapshots

**Found by** a tester (a model), with the script `bundle_inside_snapshots`.

**How it showed.** `bundle_path` lay in `snapshot_dir` through a symbolic link. A copy of the snapshots alone then restored
an erased record.

**Cause.** The settings compared the two paths as they are written.

**Fix.** `init`, `restore`, a move and the first snapshot follow links. The settings still do not, since they are read on
event loops, and a place may hang. Bind mounts, and a link that is made later, are not seen.

**Test.** `test_a_bundle_that_a_link_leads_into_the_snapshots_is_refused`, and the same of a move.

**Cost.** Nothing.
