# A purge during a restore could drop a roll-up for good

- **Found by** `test_a_roll_up_awaits_a_replaced_roll_up_whose_former_parents_are_erased`, once other changes had shifted its timing.
- **How it showed.** A roll-up's parent was posted anew after the backup, and that parent's former ancestors were erased. After the restore the parent was sent again, and the roll-up never came back.
- **Cause.** Until the facts are replayed, the door keeps the outline of a roll-up whose parents all look gone, since a later post of one may be lost. The purge made its stubs without that exception.
  So a purge between the load and the replay took the outline.
- **Fix.** `Slice.copies` makes the same exception. The replay still removes the roll-ups that await nothing.
- **Test.** `test_a_purge_before_the_recovery_records_are_replayed_leaves_a_roll_up_whose_parent_was_replaced`.
