# A node on an earlier release failed in a loop, and nothing said why

**Found by** a tester (a model), with the script `later_format_loops_with_no_reason`.

**How it showed.** A segment had a later format. The store process ended again and again. The status pointed to the log, which had only a stack.

**Cause.** The log leaves out every exception's message, since it may quote an id or content.

**Fix.** An exception of the kind `Explained` has a message that is safe, and the log shows it. Errors of formats, keys and settings are of that kind.
An entry of the control log is now judged by its format before its unknown commands are, and a checkpoint by its version.

**Test.** `test_later_formats.py`.

**Cost.** A start reads through its checkpoint once more.
