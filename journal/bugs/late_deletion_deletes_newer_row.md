# A late deletion destroyed a newer outside row

**Found by** a tester (a model), with the script `late_deletion_deletes_newer_row`.

**How it showed.** A deletion at revision 3 was taken after a row of revision 5 had been registered, and the daily check
deleted the row.

**Cause.** A registration kept no revision.

**Fix.** A registration is a sign of life at its revision, and outranks a lower deletion.

**Test.** `test_a_registered_row_outranks_an_earlier_deletion_or_redaction`.

**Cost.** The same as for [a late redaction](late_redaction_deletes_newer_row.md).
