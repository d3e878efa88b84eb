# A certificate counted summaries that were not there, and its report said too much of others

**Found by** a tester (a model), with `03_certificate_overcounts_summaries.py`.

**How it showed.** A summary that an earlier erasure had purged, and that was not yet rebuilt, counted as removed again. A summary
of one person's records alone counted in `summaries_rebuilt`, and the report said that it "also drew on other data".

**Cause.** The count took every artifact that had ever had content. An erasure queues each artifact with a recipe, and only
the purge or the build finds that no parent is left.

**Fix.** Only an artifact that holds content counts. The report no longer says that the queued summaries drew on other data.

**The second half.** `summaries_rebuilt` at first still counted a summary that is queued and then dropped. The wrong guess was that
reading each summary's lineage would cost too much. The count now asks the purge's own rule, `door.can_rebuild`, parents first.
It reads only the artifacts that still have content and their reached ancestors, so in a burst it reads each about once.
Reading all reached artifacts was the first try: the reference burst reaches each summary about twenty times.

**Test.** `test_a_summary_with_no_parent_left_does_not_count_as_rebuilt`, `test_a_summary_that_an_earlier_erasure_has_purged_is_not_counted_again`,
`test_a_report_does_not_say_that_a_persons_own_summary_drew_on_other_data`

**Cost.** A summary that another erasure's purge takes just before it is counted is left out. The counts are lower bounds.
