# Without encryption, a cluster was never healthy after a removal

- **Found by** a tester (a model). Script: `plain_resize`.
- **How it showed.** After `cluster remove`, status said for ever that key shares had yet to be dealt.
- **Cause.** A revocation notes the node's key as destroyed even if it never had one. `Keyring.undealt` took any such note for a
  sign that the cluster encrypts.
- **Fix.** Only a living or an open dealing is that sign.
- **Test.** `test_a_cluster_without_encryption_is_healthy_after_a_removal` in `tests/simulation/control_log/test_removals.py`.
- **Cost.** None.
