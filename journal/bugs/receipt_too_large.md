# A burst of erasures made a receipt that no entry could hold

- **Found by** a tester (a model). Script: `receipt_too_large`.
- **How it showed.** After six calls of 10,000 erasures at once, every node's log process died, again after each start.
- **Cause.** A receipt was cut only between positions, and one entry holds up to 45,000 erasures. At 29 bytes each, their
  counts passed the 1 MiB of an entry, and the control store's `ValueError` ended the log process.
- **Fix.** `erasure/driver.py` `hand_in` cuts the counts by bytes. All but the last part go ahead as `Counted`, under the
  receipt's signature, and the ledger adds them only if that receipt then counts. So a try that fails halfway counts nothing
  twice. It replaces the grouping of shards. Smaller entries of erasures would not have helped a cluster that has one already.
  [messages.md](../messages.md) lists the other messages that grow. Since then [all counts go ahead](counts_come_with_the_receipt.md).
- **Checked.** Three nodes that 1d888f0 had left in the crash loop, started with the fix, completed all 60,000 erasures in
  14 s, with exact counts and no death.
- **Tests.** `tests/simulation/erasure/test_bursts.py`.
- **Cost.** One more entry for each 9,000 erasures of a receipt.
