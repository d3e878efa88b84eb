# A restore from folders lost a record whose redaction the log had lost

- **Found by** a model, by reading, and reproduced by a model tester in the simulation.
- **How it showed.** A redaction was logged and purged while the bundle was away, and the power failed. After `restore --folder` the record was absent,
  though its first version had been acknowledged and the redaction had not.
- **Cause.** That restore reads the bundle and the folders' logs, which are synced only now and then, and no control store. So it saw neither the link nor the
  redaction. The old version was a stub, and the new one was abandoned for having no link.
- **Fix.** A redaction is logged only once its link is in the bundle, or synced by a majority of the nodes. The restored primary then logs it again.
  An update keeps the mark of a staged version, or it would come back under a key that no erasure of the id could find.
- **Weighed.** Syncing each node's log at every redaction is one line, but all tenants' searches would wait for that sync. Making the purge wait would miss
  the stubs that upkeep, a start and a copy write.
- **Tests.** `tests/simulation/erasure/test_redaction_losses.py`.
- **Cost.** Each batch of redactions writes to the bundle once more. If the record was updated before the loss, the redaction is logged again with that
  update's revision, and a repeat of the first gets `stale` with no erasure.

In two runs each on crowded cores, the median time of a redaction to `blocked` rose from 48 and 56 ms to 63 and 64.
Its p99 went from 102 and 110 ms to 153 and 106.
