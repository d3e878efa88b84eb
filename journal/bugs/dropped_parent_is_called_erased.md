# An artifact that cited a dropped record got `erased`

It is what [the fix of regroupings](regrouping_brings_moved_records.md) left, and the simulation showed it.

**How it showed.** A regrouping dropped an unanswered write to a range that had moved. An artifact that cited the record got `erased`,
though nobody was, until the record was written again.

**Cause.** The remote record that stands in for the dropped one is dead, so that its summaries go with it. Any dead parent meant `erased`.

**Fix.** That stub has version 0, which no erased record has. For such a parent the owner's answer counts: `unknown_parent`,
`unavailable`, or `erased` once the id has been erased.

Believing the owner about every dead remote record would need no mark. But an owner that has lost an erased record calls it unknown.

**Test.** `test_a_record_that_a_merge_of_partial_replicas_has_dropped_is_an_unknown_parent_until_it_is_written_or_erased`

**Cost.** None.
