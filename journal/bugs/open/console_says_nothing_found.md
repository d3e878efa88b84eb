# The console says that nothing was found where nobody can tell

Open. Found in a search for more of [the command's mistake](../command_says_nothing_found.md).

**How it shows.** The reply to an erasure has `found: null`, and the preview matched nothing. The form says "Nothing was
found", though the record went with another erasure or a loss. The erasure's own page and its certificate are right.

**Cause.** `console/static/erase.js` fills a null from the preview.

**Why it is open.** The form does not wait for the status, and a null also means that a shard took over 50 ms. If it said
"unknown" for each null, the warning for a typing error, and its test, would depend on that time. The reply would have to tell
the two nulls apart, or the form would have to follow the status. Neither was tried, for lack of time.

**Test.** `test_the_console_does_not_say_that_nothing_was_found_where_nobody_can_tell`, expected to fail.
