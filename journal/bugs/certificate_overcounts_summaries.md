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

**Deleted parents.** A deleted record's marker is alive to lineage, so the purge queues a build for a summary whose other parents are
all markers, and that build removes it. The certificate and the preview both called it rebuilt. They now share `rebuilds.will_rebuild`,
which also looks the parents up in the catalog's markers and reads no record. A deleted parent artifact was counted right already.
The purge's rule stays as it is: replicas purge at different times, and a marker can be written again between them, so they could disagree.

**Still open.** The first shard learns of another shard's deletion at that shard's next report, up to half of `refresh_after_s` later.
Until then it counts that record as a parent. Every replica counts from its own memory, so a cure must have the deletion reach the first
shard before it is acknowledged, which would cost each deletion a second replicated write and tie it to that shard.

**Test.** `tests/simulation/test_deleted_parents.py`, `tests/known_bugs/test_fresh_deletions.py`, `test_a_summary_with_no_parent_left_does_not_count_as_rebuilt`, `test_a_summary_that_an_earlier_erasure_has_purged_is_not_counted_again`,
`test_a_report_does_not_say_that_a_persons_own_summary_drew_on_other_data`

**Cost.** A summary that another erasure's purge takes just before it is counted is left out. The counts are lower bounds.
