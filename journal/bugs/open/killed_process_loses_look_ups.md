# A killed serving process loses look-ups from the audit trail

**Found by:** a reader (a model) of the project's own record. Open. A fix is possible, and none was built.

**Promise:** the audit trail lists look-ups and refusals.

**Trigger:** kill a serving process within a minute of a preview that was not its first for a while.

**Cause:** the process counts such calls in its own memory, answers, and logs the counts later (`server/noting.py`).

**Options:**

- Log each call before its reply. Only this survives the loss of the machine. Every entry of the log is kept for ever, so
  any token could then grow it by sending refused calls: 240 entries a minute for each process, where it is one now.
- Log only the first call of each token, route and tenant in a minute before its reply. The trail then never loses who
  looked, but may count too few. Refusals are sent from code that cannot wait, so that has to change first.
- Keep the counts in a file of the data folder, for the next process to log. That survives a kill and not a power cut, and
  puts a write to a disk that may hang into the serving process.

The second seems best.

**Test:** `test_a_look_up_is_in_the_trail_though_its_process_is_killed` in `tests/known_bugs`.
