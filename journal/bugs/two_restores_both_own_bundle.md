# Two restores both owned one bundle

Found by a tester (a model), with the script `two_restores_both_own_bundle`.

**How it showed.** A restore stalled after its claim while a second ran. Both succeeded with one generation, and one
cluster served whom the other had erased.

**Cause.** The restore read the tail again after its wait, and took the generation that it found.

**Fix.** It keeps the tail that it claimed, and fails if the bundle holds another. If it is overtaken later, its nodes
find a higher generation and do not start.

**Tests.** `test_a_restore_that_another_has_overtaken_is_refused`,
`test_a_restore_can_be_repeated_at_every_instant_of_a_take_over`.

**Cost.** None.
