# Feed row without text is bad

**Found by.** A tester (a model), with the script `feed_row_without_text_is_bad`.

**How it showed.** A feed's row with no text was bad.

**Cause.** The check for a misnamed column ran on each row.

**Fix.** The row is a patch if others have the field.

**Test.** `test_a_row_with_no_text_changes_a_stored_ticket_and_makes_no_empty_one`.

**Cost.** None.
