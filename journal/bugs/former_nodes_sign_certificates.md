# The folders of two former nodes could sign a certificate

Found by a tester (a model). It is K45, and had no script.

**How it showed.** On a real cluster, after a `remove` and a `replace`, or after any restore, a certificate for an erasure
that never was, signed from the old folders, passed `efface verify` under DIR's `cluster.pub`.

**Cause.** An endorsement never ends, and only `rotate-keys` wrote a `cluster.pub` that shut old ones out.

| Option | Why not, or why |
| --- | --- |
| Rotate the key at each removal and restore | An auditor's earlier file would refuse all later certificates, and it needs every member's folder. |
| List the members in `cluster.pub` | Each `add` would outdate the auditors' file. |
| List the nodes that leave, and count their signatures for nothing | A node that is being replaced must go on signing, and the command has returned long before it goes. |
| List them, and ask for one signer that is not listed | Chosen. |

**Fix.** `remove`, `replace` and `restore` write a `cluster.pub` with the same key, the outgoing nodes, and the heads so far.
`control/signers.py` says who is outgoing, for the file and for the notary, which has a node that stays sign beside one that
does not. So [one replacement waits at a time](two_replaces_hang_on_one_node.md).

**Tests.** `test_two_nodes_that_have_left_sign_no_certificate`, `test_a_node_that_stays_signs_every_certificate`,
`test_a_drill_speaks_for_nobody_and_a_restore_revives_no_token`. The last compares the two files whole, but for the outgoing nodes.

**Cost.** `cluster.pub` grows by 22 bytes a head. Every restore replays the log once more. `remove` reads `signing.key`; without
it the node is still removed, and the command says that the file is out of date.

**What no fix can reach.** `efface verify` is a function of two files. What two members could sign before they left, they can
sign afterwards, byte for byte, so a `cluster.pub` from before must accept it. The same holds where no command has run since:

- A node that was removed by the API is listed by the next command on DIR.
- The only node must sign until its successor starts, so `--wait` or the next command lists it.
- In a cluster of a release whose nodes all held the signing key, a folder can endorse any name. Only a new key ends that, and
  a new key that no node has held must come from the operator: `rotate-keys`, a step of that upgrade.
