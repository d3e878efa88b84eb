# A certificate counted summaries that were not there, and its report said too much of others

**Found by** a tester (a model), with `03_certificate_overcounts_summaries.py`.

**How it showed.** A summary that an earlier erasure had purged, and that was not yet rebuilt, counted as removed again. A summary
of one person's records alone counted in `summaries_rebuilt`, and the report said that it "also drew on other data".

**Cause.** The count took every artifact that had ever had content. An erasure queues each artifact with a recipe, and only
the purge or the build finds that no parent is left.

**Fix.** Only an artifact that holds content counts. The report no longer says that the queued summaries drew on other data.

**The second half.** `summaries_rebuilt` at first still counted a summary that is queued and then dropped. The wrong guess was that
reading each summary's lineage would cost too much. The count now asks the purge's own rule, `door.can_rebuild`, parents first.
It reads only the artifacts that still have content and their reached ancestors, and was meant to read each about once in a burst.
It did not, since a hidden summary keeps its content until the purge. Each is now judged once, just before the purge ([cheap-purges.md](../cheap-purges.md)).
Reading all reached artifacts was the first try: the reference burst reaches each summary about twenty times.

**Deleted parents.** A deleted record's marker is alive to lineage, so the purge queues a build for a summary whose other parents are
all markers, and that build removes it. The certificate and the preview both called it rebuilt. They now share `rebuilds.will_rebuild`,
which also looks the parents up in the catalog's markers and reads no record. A deleted parent artifact was counted right already.
The purge's rule stays as it is: replicas purge at different times, and a marker can be written again between them, so they could disagree.

**Another shard's deletions.** The first shard learnt of them only at that shard's next report, up to half of `refresh_after_s` later,
and until then counted the record as a parent. Asking the other shards at each count was the first idea. But every replica counts by itself
in the step of the tombstone, so that would cost each erasure a call from every replica to every shard. A deletion now reaches the first shard before
it is acknowledged (`shard/spread/deletions.py`), as a new subject does. That showed the opposite fault: a write that undoes a deletion must be told
too, or a summary that does come back is foretold as lost. It costs a write with deletions one more call, in tenants on several shards only, and a second
commit only if an artifact was made from the record. While the first shard cannot be reached, such a deletion is answered `unavailable`.
If a write that undid a deletion got that answer, and the client sent other content in place of a retry, the first shard learnt of it only at the next report.

**Asking after all.** Telling cannot be exact, since any failure between the commit and the call leaves the first shard wrong, and it made deletions
depend on a second shard. The objection to asking had gone meanwhile: summaries are now judged once before each purge, and no longer in the
step of the tombstone. Asking is also rare, because one surviving parent on the summary's own shard settles the question. For the other summaries,
`rebuilds.Survivors` asks about one parent each, and about the rest only if that one is deleted. If a shard does not answer, a preview fails, and a
certificate leaves the summary out, since waiting would hold up the purge of every tenant on the shard. The same stale note could remove a summary
whose last parent had been written again, so `delete_parentless` asks too. A deletion still tells the first shard, for the list of a summary's parents,
but waits a quarter of a second at most and never fails for it.

**Saying so.** A model tester confirmed that the certificate then counted no rebuilt summary, with no mark, though the summary came back. The replica now
names such erasures in its `Counted`, and their certificates say `at_least`. Withholding the replica's word that its count is exact would have needed no new
field, but no later erasure in any tenant of that purge could then have said that it found nothing.

**Test.** `tests/simulation/lineage/test_deleted_parents.py`, `test_a_summary_with_no_parent_left_does_not_count_as_rebuilt`, `test_a_summary_that_an_earlier_erasure_has_purged_is_not_counted_again`,
`test_a_report_does_not_say_that_a_persons_own_summary_drew_on_other_data`

**Cost.** A summary that another erasure's purge takes just before it is counted is left out. The counts are lower bounds.
