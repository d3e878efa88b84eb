# After one redaction, no erasure of a person could say that it had found nothing

- **Found by** a model, and confirmed by a model tester who read the code.
- **How it showed.** `found` was null for an unknown person, for ever, in a tenant that had had a redaction.
- **Cause.** The redaction counted as an erasure that had taken other people's record, and anybody might have been one of them.
- **Fix.** The record stays, so only the people whom a redaction drops lose anything. `Redact` lists their digests, and only their erasures are doubted.
- **Test.** `test_only_a_person_whom_it_dropped_cannot_be_told_that_nothing_was_found`.
- **Cost.** A row in `log.db` and in `ledger.db` for each dropped person. The log had their digests already, in the link.
