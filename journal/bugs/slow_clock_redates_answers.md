# One slow clock and one absent voter made retention delete new answers

**Found by** a tester (a model), with the script `slow_clock_and_lost_node_expire_new_answers`.

**How it showed.** One node of three was 40 hours behind, and another was down. With `artifacts_after_days=1`, answers were deleted 26 s after their post.

**Cause.** The voters agreed only on a lower bound of the time, which is then the slow clock. That is safe for judging what is due. But it also dated new posts,
and right dates were taken for those of a clock that was ahead, and set back.

**Fix.** The voters agree on both bounds. What is due goes by the lower, and every date by the upper.

**Test.** `test_nor_does_it_while_another_voter_is_down`.

**Cost.** While a voter is away, one fast clock dates new answers ahead. They are dated again by a later run.
