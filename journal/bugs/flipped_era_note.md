# One flipped bit in `control/seceded` stopped a node for good

Found by a tester (a model), with the script `flipped_era_note`.

**How it showed.** After a `cluster recover`, the node failed at every start once that file was no number.

**Cause.** The file was kept for ever, and parsed unchecked.

**Fix.** It is deleted once the node is in that era. Until then a damaged one counts as a secession for the next era.

**Test.** `test_a_damaged_note_of_secession_stops_no_node_and_none_outlasts_the_recovery`.

**Cost.** None.

The script now ends early, since the file that it would damage is gone.
