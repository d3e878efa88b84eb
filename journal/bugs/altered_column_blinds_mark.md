# A change of a column's type broke the triggers in open sessions

Found by a tester (a model), with the script `altered_column_blinds_mark`.

**How it showed.** After `ALTER COLUMN ... TYPE`, a session that was already open no longer marked rows that gained a person.
If it was the tenant's column, each of its publications failed (`altered_tenant_column_stops_writes`).

**Cause.** PL/pgSQL keeps an expression's plan with the types of the fields of `NEW`, and raises `datatype_mismatch` once they differ.

**Fix.** On that error, both triggers run the same expression through `EXECUTE`, which plans it afresh.

**Test.** `test_the_triggers_work_on_in_a_session_that_outlasts_a_change_of_type`.

**Cost.** Such a session plans once for each row that it writes. That was not timed.
