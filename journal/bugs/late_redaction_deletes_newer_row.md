# A late redaction deleted a newer outside row

**Found by** a tester (a model), with the script `late_redaction_deletes_newer_row`.

**How it showed.** A redaction at revision 3 was taken after a row of revision 5 had been registered, and the purger
deleted the row.

**Cause.** A registration kept no revision.

**Fix.** A registration counts as a newer text, so a lower redaction is refused aloud.

**Test.** `test_a_registered_row_outranks_an_earlier_deletion_or_redaction`.

**Cost.** A registration with a revision reads its record, and stores it again if the revision is new.
