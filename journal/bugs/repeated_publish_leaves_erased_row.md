# A late write that raised left an erased row for a day

Found by a tester (a model), with the script `repeated_publish_leaves_erased_row`.

**How it showed.** A plain write to Valkey landed after the certificate and lost its reply, so `publish` never asked the
gate.

**Cause.** Nothing looked again before the daily check.

**Fix.** A store whose bar can be bypassed is checked soon after each receipt, and then ever more rarely.

**Test.** `test_erased_rows_that_come_back_are_soon_deleted_and_their_keys_barred_again`.

**Cost.** About eight checks in the day after a receipt.
