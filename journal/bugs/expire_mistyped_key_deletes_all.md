# A mistyped key made `expire` delete a whole tenant

**Found by.** A tester (a model), with the script `expire_mistyped_key_deletes_all`.

**How it showed.** `{"Status": {"$ne": "open"}}` matched every record, since the stored key was `status`. Nothing was
asked.

**Cause.** A negation matches a record that lacks the key, and the command had no confirmation.

**Fix.** A negation is refused if no record has its key, if a matching record spells the key differently, or if it
misses a value only by type or letter case. The command shows a count and a sample, and asks.

**Test.** `test_a_filter_with_two_readings_deletes_nothing` in `tests/cli/test_expiring.py`. Also
`test_the_command_shows_a_sample_and_asks`.

**Cost.** Scripts need `--yes`. A condition on a key that no record has yet, such as a legal hold, is refused too. A
negation costs a second scan, up to the first record with its key.
