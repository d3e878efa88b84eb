# A node stored one request twice, over an acknowledged update

- **Found by** a tester (a model), with the script `node_applies_write_twice`.
- **How it showed.** A write with no `seen` was stored as its term ended. Another client replaced it with `if_version`. The
  first request was then stored again.
- **Cause.** The node sent it again in the new term, was fenced by its own first try, and went on with the newer `seen`.
- **Fix.** The primary tells a fenced try whether it may have landed before, and the node then stops: [the
  design](../writes-land-once.md).
- **Test.** `test_a_write_that_was_stored_as_its_term_ended_is_not_stored_again_over_later_ones` in
  `tests/simulation/writes/test_late_writes.py`.
- **Cost.** In the design.
