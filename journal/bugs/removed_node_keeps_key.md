# Erasures completed while a removed node had its key and index in memory

Found by a tester (a model), in the manual. It is N12, and has no script.

**How it showed.** A node was cut off and then removed. Certificates listed it as `revoked` within seconds, while its processes ran on
with the key and the index for most of an hour.

**Cause.** A removal skipped the wait for the node's lease, and the one step both destroyed the key and released the custodian.

| Option | Why not, or why |
| --- | --- |
| A lease of half a minute | Every longer partition would end with all indexes being loaded again. A process that needs longer to read the log would never start. |
| Put off the revocation until the lease has run out | A stolen machine's key would live, and its folder open every port, for an hour after the operator had removed it. |
| Revoke at once, and release the custodian later | Chosen. Only the certificates wait, and only they make the claim. |

**Fix.** `Revoke` says that it is early. The node then stays a holder of its shards until the leader logs `Lapsed`: once it has been
silent for `evict_after_s`. A node that hears of its revocation in time logs `Lapsed` itself, once it
has started again without the key, and tries until the log has it (`test_a_node_that_hears_of_its_early_revocation_says_that_its_key_is_gone`).

**Tests.** `test_no_erasure_completes_while_a_node_that_left_while_cut_off_has_its_key`, and on real nodes
`test_the_operator_is_told_how_long_erasures_wait_for_a_removed_node`.

**No bug.** Seed 37 of `test_growth.changing` left key shares on a removed node. The node was withdrawn before it had read of the new
dealings. A real warden then wipes it, but the simulation's stand-in did so only if the node had missed its revocation.

**Cost.** Removing a node that is away never hastens erasures, which may wait for up to an hour. They complete when they would have
without the removal. The command and the erasure's status say how long that is.

**Tried, and taken out.** The leader also logged `Lapsed` once the node's machine refused connections to each kind of process that
holds the key. A firewall that rejects gives the same sign, so certificates were wrong behind one
(`test_no_erasure_completes_while_a_removed_node_behind_a_firewall_has_its_key`). The end of a connection is no better sign, since a
killed process may reset it as a firewall does. Nor can the node go by refusals of its own calls: behind a rule for incoming packets,
those only time out.

**A frozen disk.** A process that waits for one outlives SIGKILL. The supervisor waited for its end before it ended the others, so
they kept the key too. It now ends them at once, and empties the index's shared memory. That process's own memory is beyond any
call, and erasures must complete without its node. Test: `test_a_child_that_cannot_be_killed_keeps_no_other_alive_and_no_index`, in
which the signal is withheld. No real frozen disk was tried.

**What the proof said.** A reviewer (a model) saw that the report called a revoked disk unreadable with no condition, and that `efface verify` had
no line for `revoked`. Both now name the frozen machine's memory. Test: `test_a_proof_says_that_a_revoked_node_keeps_its_key_while_it_is_frozen`.
