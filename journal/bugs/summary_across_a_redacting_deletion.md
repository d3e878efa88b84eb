# A summary followed an id across a deletion with a certificate

- **Found by** a model tester on real nodes, where one record of 300 was in two nightly summaries.
- **How it showed.** A record was redacted, deleted by a redaction, and written by a third, all before one purge. Its old summary was rebuilt from the new record.
- **Cause.** Only the first and the last redaction were asked whether they were deletions.
- **Fix.** Any deletion between them ends the record's place among an artifact's parents.
- **Test.** `test_no_summary_follows_an_id_across_a_deletion_however_soon_it_is_redacted_again`.
