# A publisher kept its row of a record that was deleted and written again meanwhile

Found by a tester (a model), with the script `publish_keeps_row_of_ended_life`.

**How it showed.** With no revisions, `publish` raised `Unavailable`, and the retry that it asked for showed the deleted
text.

**Cause.** The gate refused a key of an ended life as it does a lost record's, and only revisions could tell them apart.

**Fix.** The gate lists such a key as `ended`, and `publish` then deletes the row. It goes on asking while the gate's
answer is partial.

**Test.** `test_a_publisher_deletes_its_row_if_the_record_is_deleted_and_written_again_meanwhile`.

**Cost.** A publisher whose gate does not answer waits the whole minute.
