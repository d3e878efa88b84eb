# Pages skipped rows of a table with a `citext` key

Found by a tester (a model), with the script `citext_key_skips_rows`.

**How it showed.** With the extension off the search path, a table of over 5,000 rows was attested while it held her
row.

**Cause.** `ORDER BY` takes the type's order, and `>` is looked up by name, so it was that of `text`.

**Fix.** Each transaction appends the schemas of the primary key's operators to its search path, and refuses a role that
may not use them.

**Test.** `test_pages_follow_a_primary_key_whose_operators_are_off_the_search_path`.

**Cost.** One more query of the catalog in each call.
