# An erasure that was open at the upgrade was certified as having found nothing

**Found by** a tester (a model), on real nodes.

**How it showed.** A person and then her tenant were erased under 1d888f0, which was upgraded before the purge. Her four
records were certified as not found, with no `at_least`.

**Cause.** Whether a count may be marked as a lower bound went by the format of the erasure's entry, though the new release
makes its leaf.

**Fix.** At the first entry of the new format, every open erasure is marked as a lower bound.

**Test.** `test_the_count_of_an_erasure_that_was_open_at_the_upgrade_is_a_lower_bound`.

**Cost.** Such an erasure of a mistyped id says `unknown`, and not that nothing was found.
