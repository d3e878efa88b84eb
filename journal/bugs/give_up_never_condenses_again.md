# After a give-up, records were never summarised again, or twice

- **Found by** a tester (a model). Script: `give_up_never_condenses_again`.
- **How it showed.** A spread tenant's first shard was given up, with the summaries since the snapshot. `condense` then covered
  only 12 of 40 tickets. The new test also found the reverse: after another shard was given up, records were in two summaries.
- **Cause.** Each shard's watermark says what is summarised, but the summaries lie on the first shard. A loss takes one and leaves the other.
- **Options.** Setting the watermarks back to the snapshot's fails when an old copy is merged, for moved records, and with no snapshot.
- **Fix.** Once the log knows of any loss, the nightly job asks the first shard which records of each group are in a nightly summary.
  After each loss it goes through all records once, also those that came summarised. A second mark in the slice says for which loss
  it has done so. Records that move after a loss come as not summarised, so a give-up no longer reads watermarks from the snapshot.
  This also covers restores and merges of damaged replicas. A rebuild changes no item.
- **Test.** `test_each_record_ends_in_one_nightly_summary_after_a_give_up` in `tests/simulation/restores/test_after_give_ups.py`.
- **Cost.** In a cluster that has had a loss, one more call for each 200 new records. The first night after a loss makes one for
  each 200 of all records.
