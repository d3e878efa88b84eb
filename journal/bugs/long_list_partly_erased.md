# A long list was partly erased before it was refused

**Found by** a tester (a model), who read the code.

**How it showed.** A list of over 10,000 ids goes in several calls. If a node refused an id in a later one, the earlier ones
were erased already, though a refusal means that nothing has changed.

**Cause.** The client checked beforehand only what it could judge itself.

**Fix.** A node checks the later calls before the first is sent.

**Test.** `test_a_bad_target_late_in_a_long_list_erases_nobody`.

**Cost.** One more call for each 10,000 ids past the first.
