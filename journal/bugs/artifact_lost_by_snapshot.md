# A snapshot held an artifact without its source

Found by a tester (a model), with the script `artifact_lost_by_snapshot`.

**How it showed.** An artifact was written again, from a new ticket, while a snapshot ran. The snapshot was `ready`, and
after a restore no version of the artifact was left.

**Cause.** A slice's keys were listed first, and the newest version of each was exported later. That version could name
records and artifacts that the listing lacked. The nightly watermark could get ahead of its summaries in the same way.

**Fix.** `slices._with_ancestors` also saves each parent artifact that came after the listing, then lists the slice again
and saves the records that are new. Listing until nothing changes was rejected: under steady writes it never ends.

**Tests.** `test_an_artifact_that_is_written_again_during_a_snapshot_comes_with_its_new_ancestors`,
`test_a_watermark_that_rises_during_a_snapshot_comes_with_the_jobs_before_it`.

**Cost.** A second listing of each slice in which an artifact has changed. A snapshot that an earlier release wrote still
lacks those sources, so take a new one after the upgrade.
