# A nested field dropped a person in silence

**Found by.** A tester (a model), with the script `import_deep_path_drops_person`.

**How it showed.** With `--subject-column cc.user.email`, an entry of `cc` with no `user` was skipped, and her ticket
outlived her erasure.

**Cause.** Only the last part of a path was required.

**Fix.** An entry of a list must lead to a person, or to an empty list.

**Test.** `test_an_entry_that_lacks_a_middle_part_of_the_path_makes_a_bad_row` in `tests/cli/test_tickets.py`.

**Cost.** Nothing that was measured.
