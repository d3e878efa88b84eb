# An older copy of the bundle passed for proof that a lost shard lacked no write

**How it showed.** In the simulation, a shard's three nodes were switched off, and the bundle was replaced by an older copy of itself. The cluster
gave the shard up, served it without its later writes, warned of nothing, and revoked the three nodes. Waiting would have lost nothing.

**Cause.** An old binder shows by a count that lies in the same bundle. A running primary mends both, but a lost shard has none.

**Fix.** From seven nodes up, a primary logs its binder's count when it tidies, once a minute, if that has risen. A binder with a lower count has a gap.

**What is left.** A copy from after the last such entry. The nodes do see the tail go back, and could log that too. But each shard would then
have to show that it has written its binder since, and whoever rewrites the tail would have to log first. That was not built. [A witness](../write-witnesses.md) now covers it.

**Test.** `test_a_bundle_that_goes_back_to_an_older_copy_proves_nothing`.

**Cost.** One entry of the log a minute for each shard that is written.
