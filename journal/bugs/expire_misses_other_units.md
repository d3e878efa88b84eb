# Expire misses other units

**Found by.** A tester (a model), with the script `expire_misses_other_units`.

**How it showed.** `expire` deleted records whose times were in days or years.

**Cause.** Unknown units passed, and any second bound ended the check.

**Fix.** A value must have the bound's unit.

**Test.** `test_a_filter_with_two_readings_deletes_nothing`.

**Cost.** Other numbers that look like times need a narrower range.
