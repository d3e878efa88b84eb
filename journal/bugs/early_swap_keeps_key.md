# A disk that was swapped under the first release kept its key

- **Found by** a developer (a model), with [the fix for new swaps](../keys.md#a-disk-that-is-swapped).
- **How it showed.** After the upgrade an erasure completed, and the node's key still opened the disk that had been taken out,
  until an operator rotated it.
- **Cause.** Release b758bfc did not log that the key had strayed, and its entries must replay as they did.
- **Options.** The node could report a stray key at its next start, and sign nothing until it is revoked. All nodes may have been
  swapped at some time, and all their shares would then count as stray at once. Holding back receipts until a rotation would stop
  erasures for good in a cluster of three with one node dead.
- **Fix.** At each start a node reads the first release's part of its log. If it went on with its present key on another disk,
  it asks for its own rotation. The audit trail names the node as the asker.
- **Test.** `tests/simulation/upgrades/test_upgrade_pass.py`.
- **Cost.** That reading, in steps. Each such node copies its replicas once more, one node at a time.
- **Since.** This is now part of [the pass at the upgrade](../upgrade-pass.md), and erasures wait for the rotation.
