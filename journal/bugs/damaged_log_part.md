# One flipped bit in the bundle's log refused every restore

Found by a tester (a model), with the script `damaged_log_part`.

**How it showed.** A bit flipped in `entries/`. The cluster stayed healthy, a new snapshot was `ready`, and the restore
was refused.

**Cause.** Parts were stored once, and only their names were ever checked.

**Fix.** Each part is stored twice. The tail's writer reads them in turn, and all of them when a snapshot begins, and
writes a worn one again from its own log. That also doubles the parts of earlier releases.

**Tests.** `test_a_flipped_bit_in_each_object_after_the_loss_costs_nothing`,
`test_parts_and_the_note_are_written_again_from_the_nodes_logs`, `test_a_part_that_has_lost_one_copy_is_mended_unasked`.

**Cost.** The log takes twice the space. It is read at up to 64 kB a second, and once for each snapshot. That reading
runs beside the snapshot, which does not wait for it.
