# One flipped bit in the tail stopped all erasures

Found by a tester (a model), with the script `damaged_tail`.

**How it showed.** No erasure was acknowledged any more, and only `move --abandon` helped, although every node had the
whole log.

**Cause.** The tail was stored once, and nothing wrote over one that it could not read.

**Fix.** It is stored twice. If both copies are lost, a node writes it again from its log, but only if it saw the damage
while its last good look lasted. Writing over it at any time would undo a restore's claim. A claim since that look is
still in its wait, and fails when it reads the tail again.

**Tests.** `test_no_changed_bit_of_the_tail_is_believed_and_one_costs_nothing`,
`test_a_tail_that_is_beyond_repair_is_written_again`,
`test_damage_does_not_give_the_bundle_back_to_a_cluster_that_has_missed_a_claim`.

**Cost.** Each write of the tail has twice the bytes. If both copies are lost while no node is looking, `move --abandon`
is still the cure.
