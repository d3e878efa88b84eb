# A `write` token could test for erased ids with no line in the audit trail

- **Found by** a model that read the manual against the design (N30).
- **Cause.** A writer must learn that its write was not kept, and only previews and lineage were counted.
- **Fix.** The two writes count the items that got `erased` or `has_erased_subject` as the targets of a look-up.
  A 503 in place of the reply was not chosen, since the rest of the batch is stored.
- **Test.** `test_writes_that_tell_who_is_erased_are_in_the_trail_though_the_process_is_killed_as_it_replies`
- **Cost.** Once a minute for each token and tenant, such a write waits for a log entry: a second at most.
