# DIR and the cluster disagreed on who was being replaced

Found by a tester (a model), with the scripts `cancelled_replace_forgets_node`, `replacing_all_leaves_no_url` and
`replace_after_add_replaces_nothing`.

**How it showed.** A `replace` that was called off left the old node out of `client.toml` and `rotate-certs`. Three at once
left no running node in `client.toml`. One at an address that `add` had admitted said that a node would go, and none did.

**Cause.** Each command edited DIR by what it had asked for, and not by what the cluster had decided. `add_node` took a known
name for a repeat without comparing `replaces`.

**Fix.** After each change, `_bring_up_to_date` writes `removed.txt`, `client.toml` and `cluster.pub` from the cluster's list
of outgoing nodes. An outgoing node keeps its URL unless a node that stays is active. A repeat with another `replaces` gets
409. A later fix lets [one replacement wait at a time](two_replaces_hang_on_one_node.md).

**Tests.** `tests/cluster/test_operators_folder.py`. Two of them allowed a refusal or a success, and now ask for the refusal.

**Cost.** To move all nodes, one new node must be started before the last `replace`.
