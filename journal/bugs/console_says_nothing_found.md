# The console said that nothing was found where nobody could tell

**Found by** a search for more of [the command's mistake](command_says_nothing_found.md).

**How it showed.** The reply to an erasure had `found: null`, and the preview matched nothing. The form said "Nothing was
found", though the person's record had gone with another erasure.

**Cause.** `erase.js` fills a null from the preview, which knows only what is stored now.

**Fix.** The form says what the preview does prove: no stored record matched, for a typing error or another erasure. The
erasure's page says which, if the cluster can tell. To say "unknown" for each null was rejected: a null also means that a
shard took over 50 ms, so the warning for a typing error would come and go.

**Test.** `test_the_form_does_not_say_that_nothing_was_found_where_nobody_can_tell`.

**Cost.** None.
