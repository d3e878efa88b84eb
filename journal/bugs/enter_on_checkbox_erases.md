# Enter on a box, or a double click, erased

**Found by.** A tester (a model), with the script `enter_on_checkbox_erases`.

**How it showed.** Enter on "Also block…" sent the erasure. So did the second click of a double click on "Include them",
when the new preview's button landed under the pointer (seen by hand, with no script).

**Cause.** A browser sends a form on Enter in any of its inputs, and the new button worked at once.

**Fix.** Enter ticks a box. The button ignores the second click of a double click, and stays disabled for a second in a
preview that replaces another.

**Test.** `test_enter_ticks_a_box_and_erases_nobody` and `test_a_click_that_was_meant_for_include_them_erases_nobody` in
`tests/console/test_truth.py`.

**Cost.** Nothing that was measured.
