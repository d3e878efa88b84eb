# Import ignores null parent

**Found by.** A tester (a model), with the script `import_ignores_null_parent`.

**How it showed.** An import kept the values below a null or an empty list.

**Cause.** Such a field counted as left out.

**Fix.** A null, an empty list or a placeholder speaks for the fields below it.

**Test.** `test_a_null_or_an_empty_list_removes_the_fields_below_it`.

**Cost.** None.
