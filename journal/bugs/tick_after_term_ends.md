# A store crashed as a primary's term ended

**Found by** a tester (a model), once, with `ledger_storm.py`.

**How it showed.** A slow node's store ended with a `RuntimeError`, and was started again. Nothing was lost.

**Cause.** `Primary._tick` started tasks in the group of the links. That belongs to a sibling task, which is cancelled
first.

**Fix.** The ticks run inside a group of their own.

**Test.** `test_a_tick_that_comes_as_a_term_ends_does_not_crash_the_store`, which forces the late tick.

**Cost.** None.
