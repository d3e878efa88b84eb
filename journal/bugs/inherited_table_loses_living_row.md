# One primary key named rows of two child tables

Found by a tester (a model), with the script `inherited_table_loses_living_row`.

**How it showed.** Erasing one person deleted another's row with the same id in a sibling table.

**Cause.** A parent's primary key does not span the tables that inherit from it.

**Fix.** Every call refuses such a parent. A deletion that takes more rows of the table than it named, as a cascade
does, is rolled back and reported.

**Test.** `test_a_table_that_gains_an_heir_is_refused`,
`test_a_deletion_takes_no_other_row_with_it_and_waits_for_no_lock`.

**Cost.** Each child needs its own custodian.
