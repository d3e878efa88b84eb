# A killed serving process lost look-ups from the audit trail

**Found by** a reader (a model) of the project's own record (K21).

**How it showed.** A serving process was killed within a minute of a preview, while it had been noting others. The trail
never showed that this token had looked.

**Cause.** The process counted such calls in its own memory, answered, and logged the counts later (`server/noting.py`).

**Fix.** A look-up or a refusal is logged before its reply, unless the last minute has a line for the same token, route,
tenant and outcome. A look-up that cannot be logged is not answered.

What is left is the count of repeats. Logging each call before its reply would keep that too. But the log is kept for ever,
so any token could grow it by an entry for each refused call, where the manual promises one a minute. Counts in a file would
survive a kill and not a power cut, and put a disk that may hang into the serving process.

At first an awaited note kept the usual quarter of a second from the note before. That held up previews for no gain, since
the trail stores each new line anyway, and `test_counts_and_hits_are_exact_at_every_moment` made 16 turns in place of 50.

**Test.** `test_who_looked_or_was_refused_is_in_the_trail_though_the_process_is_killed_as_it_replies` and
`test_a_look_up_is_not_answered_while_the_trail_cannot_list_it`.
`test_a_look_up_is_in_the_trail_though_its_process_is_killed` shows the lost count, and is expected to fail.

**Cost.** The first such call in a minute waits for one append. Previews need a log that takes entries.
