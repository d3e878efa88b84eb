# One flipped bit in `bundle-position` refused every restore

Found by a tester (a model), with the script `damaged_position_note`.

**How it showed.** The cluster stayed healthy, snapshots were `ready`, and the restore was refused.

**Cause.** The note was stored once, and its writer raised on reading it, so it was never written again.

**Fix.** It is stored twice, and one that cannot be read is written over.

**Tests.** `test_a_flipped_bit_in_each_object_after_the_loss_costs_nothing`,
`test_parts_and_the_note_are_written_again_from_the_nodes_logs`.

**Cost.** None.
