# A running purger went on with the old fields

Found by a tester (a model), with the scripts `running_purger_misses_added_subject`,
`added_subject_is_ignored_by_purger`.

**How it showed.** After `add` had named a further subject, the running purger attested a person in that column.

**Cause.** A receipt did not say which fields had been read.

**Fix.** Receipts carry a fingerprint, and the cluster voids one that differs. The command then rereads its file.

**Test.** `test_a_receipt_for_other_fields_or_with_a_lower_serial_is_void`.

**Cost.** New fields in `Attested` and `SetCustodian`.
