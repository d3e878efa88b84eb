# A purger of 0.2.0 confirmed nothing, and did not say why

Found by a model that read the code.

**How it showed.** Once a newer one had given a receipt, erasures waited beside a running purger.

**Cause.** Its receipts lack the fingerprint, and it passes over the status `void`.

**Fix.** Receipts with neither fingerprint nor serial get 400 with the cause, on which that purger ends.

**Test.** `test_a_receipt_for_other_fields_or_with_a_lower_serial_is_void`.

**Cost.** None.
