# An upgraded purger had to own its table

Found by a tester (a model), with the script `upgraded_purger_needs_ownership`.

**How it showed.** With a role that may only read and change rows, each round failed before it deleted anything.

**Cause.** `bar` failed if it could not replace the earlier release's trigger.

**Fix.** It stores the keys, warns, and says that the table bars nothing, so that checks follow each receipt.

**Test.** `test_a_role_that_cannot_replace_an_earlier_trigger_goes_on_and_says_that_it_bars_nothing`.

**Cost.** Those checks, until the owner runs `add` again.
