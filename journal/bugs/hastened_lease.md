# A build lost its lease when a record that it no longer waited for was embedded

- **Found by** a tester (a model), by reading.
- **How it showed.** The build was offered to a second worker, and the first one's result expired.
- **Cause.** `Blocked` made a job ready without asking whether it was leased.
- **Fix.** All hastening goes through `Jobs._hasten`.
- **Test.** `test_the_end_of_a_wait_for_a_record_does_not_end_a_lease`
- **Cost.** None.
