# An artifact that cites a dropped record gets `erased`

Open. It is what [the fix of regroupings](../regrouping_brings_moved_records.md) left, and the simulation shows it.

**How it shows.** A regrouping drops an unanswered write to a range that has moved. An artifact that cites the record gets `erased`,
though nobody was. It should get `unknown_parent`. Writing the record again ends it.

**Cause.** The record that stands in for the dropped one is marked as dead, so that its summaries go with it.

**Tried.** Nothing beyond that fix.

**Test.** `test_a_record_that_a_regrouping_has_dropped_is_an_unknown_parent`
