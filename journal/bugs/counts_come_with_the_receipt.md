# A restart lost an erasure's counts, and a late receipt doubled them

- **Found by** testers (models), as two leads with no script.
- **How it showed.** If every replica restarted between its purge and its receipt, the certificate counted 0 records, with
  `at_least`. If a receipt was logged after its sender had given up on it, the next one added the same copies to `removed`
  again: 80 for 40. By the code, so did signing again after a regrouping.
- **Cause.** The counts stayed in a store's memory until the receipt, and the ledger added up whatever receipts brought.
- **Options.** A receipt could name the position that it follows, and be refused if that has moved. That cures only the doubling.
  The primary could log the records for all, which leaves `removed` at 0.
- **Fix.** A replica logs its counts before it purges (`Counted`). The ledger keeps the highest for each erasure, custodian and
  shard, so a repeat adds nothing. It sums them when the last receipt comes, and takes copies only from custodians that signed.
  Receipts carry no counts any more. Those of earlier releases replay as they did.
- **Tests.** `test_replicas_that_all_restart_between_purge_and_receipt_count_exactly` and
  `test_a_receipt_that_is_logged_after_its_sender_gave_up_counts_no_copy_twice` in `tests/simulation/proof/test_counts.py`.
- **Cost.** One more proposal for each replica in each pass. While an erasure is open, the ledger holds one row of counts for
  each replica, where it held their sum.
- **Left.** If all replicas restart before they have counted, the count is still a lower bound, and says so.
