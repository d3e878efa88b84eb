# `efface erase` said that nothing was found where nobody could tell

- **Found by** a tester (a model), with `command_says_nothing_found_for_null.py`.
- **How it showed.** With [the list of bystanders](shared_record_not_found.md) dropped, the reply had `found: null` for a person whose record
  went with another's. The command printed `nothing found` and `"found": false`.
- **Cause.** For a null in the reply it took the preview's answer. A preview shows only what is stored now, so it can prove a yes and never a no.
- **Fix.** The command says `unknown` then, as it does for a null in the status.
- **Test.** `test_the_command_does_not_say_that_nothing_was_found_where_nobody_can_tell` in `tests/cli/test_erasing.py`.
- **Cost.** Without `--wait`, a mistyped id is `unknown` if a shard takes over 50 ms to answer. Its preview still says that it matches nothing.
- **Elsewhere.** [The console](console_says_nothing_found.md) made the same mistake.
