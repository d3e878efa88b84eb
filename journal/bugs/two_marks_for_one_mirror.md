# Two nodes overwrote each other's mark in a mirror

**Found by** a tester (a model), in two random schedules of repeated restores, before any release.

**Cause.** For a moment two nodes may both take charge of the mirrors, as just after a restore. Only the node that had
given a mark knew that it was about to join. The other took it for a former one and replaced it, and the log then named a
mark that no gate had. That mended itself, but after a loss meanwhile the next restore demanded `--trust-backup`.
The gate's write was conditional already, which does not help: the second node had read the first one's gate.

**Fix.** A mark names the change of the mirrors that it follows, and joins with the next change or never. Any node takes up
such a mark, and replaces one only after it has seen in the current log that it can no longer join.

**Not chosen.** One mark for a generation. A mirror that was emptied and begun again would pass for the one that had the entries.
