# One oversized proposal ended the log process

- **Found by** a tester (a model), as the crash behind the scripts `receipt_too_large` and `snapshot_purge_too_large`.
- **How it showed.** A proposal of over 1 MiB ended the log process of the hub, and then that of each node that took over.
- **Cause.** The etcd client's `ValueError` rose through the task that appends for everybody.
- **Fix.** The proposer's own node measures a proposal before it forwards or queues it, and fails one that no entry can hold
  with `Internal`. Proposals share an entry only up to 768 KiB, their ids included.
- **Test.** `test_a_proposal_that_no_entry_can_hold_fails_alone` in `tests/simulation/control_log/test_proposals.py`.
- **Cost.** None.
