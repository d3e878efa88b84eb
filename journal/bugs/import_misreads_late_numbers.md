# An import misread a number that came after its first rows

**Found by** a tester (a model), with `import_misreads_late_numbers.py`.

**How it showed.** In a file with semicolons, `1.299` after 1,000 small whole numbers was stored as a decimal, and `expire` of small amounts deleted the record.

**Cause.** If the first rows fitted both ways of writing numbers, the first was taken.

**Fix.** Both then stay possible, and each later cell is judged as an early one is. The import says so if one stays text.

**Test.** `test_a_number_with_two_readings_stays_text_however_late_it_comes`

**Cost.** None.
