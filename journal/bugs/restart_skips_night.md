# A restart at `nightly_at` skipped that night

- **Found by** a tester (a model), with the script `restart_skips_night`.
- **How it showed.** The day's records got no summary for 24 hours.
- **Cause.** The last night that was done lived in a primary's memory, and a new one took the current night for done.
- **Fix.** The log has it, in `NightsDone`, once every tenant of the shard has been condensed. A tenant that fails is tried
  again every 5 s.
- **Test.** `test_a_night_that_passes_in_an_outage_is_made_up_for_once`
- **Cost.** One entry in the log for each shard and night. After a restore or a long outage, the job runs by day.
