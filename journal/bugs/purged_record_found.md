# The reply said that it had found a record which was purged already

- **Found by** a tester (a model), with `model_storm`.
- **How it showed.** A record was erased by its id after its person's purge. The reply said `found: true`, and the status `false`.
- **Cause.** A shard took any head for a match. A stub stays for ever, and so does a remote record that names no subject.
- **Options.** `false` would be wrong where this erasure made the stub, or where another replica has yet to purge and counts the record.
- **Fix.** For such a head a shard answers null. The ledger speaks for a target that was erased before, as it does for people.
- **Test.** `test_no_reply_says_that_it_found_a_record_which_an_earlier_erasure_took`.
- **Cost.** A repeat or a preview of an erased record asks the ledger once more.
