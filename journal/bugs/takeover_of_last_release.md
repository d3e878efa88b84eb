# Nodes of the last release could not read a claim

Found by a tester (a model), with the script `takeover_of_last_release`.

**How it showed.** After the tail was first stored twice, `restore --take-over` beside a living cluster of 1d888f0
succeeded, and the old nodes served a person whom the new cluster had erased. No release had this bug.

**Cause.** The second copy followed the first. That release refuses trailing bytes, took the bundle for damaged, and
served on by the word of its majority.

**Fix.** The spare is a further field of the label, which that release skips. It is found by its first and last bytes,
so damage to the framing does not hide it.

**Tests.** `test_a_node_of_the_last_release_can_read_a_claim`.

**Cost.** None.
