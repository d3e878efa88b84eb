# A range misplaced times as Go prints them

**Found by** a tester (a model), with `range_misplaces_go_times.py`.

**How it showed.** `11:30:00 +0100 CET m=+12.5` counted as later than noon in the same zone.

**Cause.** The pattern of a time knew neither Go's monotonic reading nor a zone that is named by digits, so the offset was not read.

**Fix.** It reads both, and Java's `Z[UTC]`. It also reads about forty abbreviations that name one offset, so `11:30 CET` is 10:30 in UTC. `IST`, `CST` and others each name several zones, and still give no offset. The manual says how a value with no offset is compared, and `expire` refuses to go by one.

**Test.** `test_a_range_reads_the_offset_of_a_time_as_go_and_java_print_it` and `test_a_range_reads_an_abbreviation_that_names_one_offset`.

**Cost.** Stored indexes are built again at the first start, as they are for the accents.

`PDT` was read at first, though `PST` is not. A tester (a model) showed with `pacific_range_wrong` that a range across the change of clocks was then wrong by
eight hours. So neither is read, and nor is `IDT`.
