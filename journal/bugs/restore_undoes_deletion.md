# A restore brought deleted records back

**Found by** a tester (a model), with the script `restore_undoes_deletion`. The manual had admitted it.

**How it showed.** A record was deleted after the last snapshot, and the cluster was lost. The restored cluster served
it. Expiries and deleted artifacts came back too, and so did all three after a give-up.

**Cause.** A deletion was kept only with the data that it forbids.

**Fix.** Its [fact](../facts.md) is in the bundle before the reply, and is applied before a reloaded shard serves.

**Test.** `test_nothing_deleted_comes_back_and_late_events_stay_late`, and `test_a_restore_has_all_that_its_inputs_held`.
The second found that a restore from folders gives a united record a new version, which hid its deletion at first.

**Cost.** [That of the facts](../facts.md#cost). A deletion by mistake can now be undone only through a drill.
