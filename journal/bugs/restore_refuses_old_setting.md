# A restore refused a setting that the lost cluster had stored

Found by a tester (a model), with the script `restore_refuses_old_setting`. It came with the fix of
[evict_tiny](evict_tiny.md), and was in no release.

**How it showed.** A cluster that an earlier release had founded with `evict_after_s=86400` ran after the upgrade, and
`efface restore` refused it. With `--take-over`, the refusal came after the living cluster had been shut out.

**Cause.** A restore checked the inherited settings as if the operator had just typed them. Reading also found that the new
upper bounds of three integers were part of their types, so a `node.toml` with a larger one did not load.

**Fix.** All five bounds are in `BOUNDS`, which only new input must meet. `shared.bounded` gives the nearest value to a stored
one, both for the settings in force and for those that a restore inherits.

**Test.** `test_a_cluster_with_settings_outside_the_bounds_opens_and_is_restored_with_the_nearest`.

**Cost.** None.
