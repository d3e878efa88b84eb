# With both places away, a long list was hidden only in part

**Found by** a tester (a model), with `erase_without_preview.py`. It came with [a fix](replaced_cluster_serves_on.md).

**How it showed.** With both places away, `efface erase --list F --yes --allow-unmatched` said "this is in force" of 10,500
people. 500 were served when the places came back, however often it was repeated meanwhile. The command also erased `Eve`
beside a stored `eve`, which it refuses when it has a preview.

**Cause.** Such a cluster hides people and acknowledges none, so the first part of 10,000 ended `client.erase`. And
`--allow-unmatched` answers only one of the preview's two questions.

**Fix.** `client.erase` sends the other parts as long as a node answers, and raises at the end. With no preview, the command
needs `--ignore-near` or `--include-near` too, and otherwise says that nothing was erased.

**Test.** `test_the_command_hides_whom_it_was_told_to_though_it_gets_no_preview`.

**Cost.** Each part waits for its `retry_s`. With no node up, a call of several parts takes twice as long to fail.
