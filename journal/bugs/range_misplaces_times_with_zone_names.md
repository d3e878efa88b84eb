# Range misplaces times with zone names

**Found by.** A tester (a model), with the script `range_misplaces_times_with_zone_names`.

**How it showed.** Times with a zone's name sorted before their day's other times.

**Cause.** Only the bound was rewritten with a `T`.

**Fix.** Values and bounds go through one function.

**Test.** `test_a_time_with_a_zones_name_keeps_its_place_in_the_day`.

**Cost.** Such text takes two index values.
