# A roll-up was refused for good while its parent was only delayed

**Found by** a tester (a model), with `child_refused_while_parent_retried.py`.

**How it showed.** One call posted a summary and a roll-up of it, while another shard of the tenant was away. The client sent
the summary again and stored it. The roll-up got `unknown_parent`, and was never stored.

**Cause.** A child waited for a parent of its call that was fenced, and not for one that was `unavailable`.

**Fix.** It is `unavailable` with that parent, also in a later part of a call that was cut.

**Test.** `test_a_child_is_not_refused_for_good_while_its_parent_has_no_answer`.

**Cost.** None.
