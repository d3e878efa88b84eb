# A move with `--abandon` always failed if the new bucket was slow

**Found by** a model that read [an earlier fix](switching_waits_for_hung_leader.md), and then on three nodes with MinIO behind a
proxy that held each write for 2 s.

**How it showed.** The move failed after 25 s with "does not answer", though every request was answered.

**Cause.** One limit covered all the trying of the new places. That is about thirty requests in a row, since the first write to
each bucket comes after seven that test its conditions.

**Fix.** The checks, the test of each place and the markers each have the limit to themselves.

**Test.** `test_both_places_are_abandoned_for_buckets_that_are_only_slow`.

**Cost.** None for a place that hangs from the start. A bucket whose writes take over 3.5 s still counts as hung.
