# A restart during a refill left the shard lost, until it was given up again

- **Found by** a tester (a model), in a storm on five nodes, and then with the script `restart_during_refill`.
- **How it showed.** A shard's folder was lost on every replica, and the shard was given up. All nodes were killed before the refill had ended.
  The shard then stayed `lost`, and its erasures waited. A second `give-up` brought every record back.
- **Cause.** A replica keeps the signs of damage in its files until it is whole again. So each start reported the old loss anew, and the
  cluster could not tell it from one that the operator had not accepted.
- **Fix.** A replica forgets its damage as it takes in the `give-up`, before it says that it is ready for the snapshot. Damage that comes later is still reported.
- **Not chosen.** Ignoring reports until the shard is whole would hide the loss of what the refill had just loaded. Repeating the
  `give-up` unasked would take a decision that is the operator's.
- **Test.** `test_a_shard_that_is_given_up_comes_back_though_all_nodes_restart_meanwhile`. Our first test deleted the manifests as well, and passed without the fix.
- **Cost.** Damaged slices are purged before the refill, and not after it.
