# Who a node is, and who signs

## The problem

Every node held the cluster's secret and its signing key, and neither could change. With TLS on, the folder of a removed
node still fetched a ticket and another node's data key, reached etcd, and signed a certificate for a living person that
`efface verify` accepted. A listener never learnt who was calling.

## A key for each node

Each node already had an Ed25519 key that no other node saw. It was worth nothing, since each node endorsed its own. So
the change is to who endorses: the operator, by name. That is also why `rotate-keys` needs no restart and no copying. It
endorses the keys that the nodes have, and the endorsements travel in the log. On three nodes it took 0.11 s.

A greeting costs 0.21 ms of CPU to make and check, twice for each connection, and nothing for each call.

The first draft refused any name that the listener's log lacked. Thinking it through showed a deadlock: a node that was
down while others were added needs them to catch up, and its warden needs their answers before any log is read. So an
unknown caller is taken on the operator's endorsement. Withdrawals only add up, in memory and in the file `roll`, or a
process that replays the log would let a removed node in again until it reached the removal.

## etcd

| Option | Why not, or why |
| --- | --- |
| Trust only the members' own certificates | The strictest, and it would end open connections. But etcd reads its trusted certificates once (its issue 11555), so each change of members would restart every voter, perhaps while one is down. |
| A proxy of ours before etcd | It puts Python into every vote. |
| A revocation list | Chosen. etcd reads the file for each new connection and compares only serials (`checkCRL` in its source), so a node can write it without the authority's key. |

`tests/cluster/test_identity.py` shows it on the real etcd 3.4, for both ports. A later fix to etcd's lists concerns only
`--listen-client-http-urls`, which we do not pass (etcd's pull request 22021).

A list of serials must name every certificate that a node ever had, and renewals happen offline. So a serial follows from
the node's name, in 16 turns; one fixed serial would be issued twice, which browsers may refuse. Earlier releases drew
serials at random, so `rotate-keys` reads them from `DIR`. On a cluster of the earlier release with n4 removed, n4's folder
opened both etcd ports after the upgrade, and no port after the rotation.

The withdrawal is a command of its own, made once etcd's voters exclude the node. When the only node is replaced, it must
vote for its own removal, so shutting it out at its revocation could stop etcd for good.

The first version only stopped a node that came back after its removal. `test_a_dead_control_node_is_replaced` failed:
the node could no longer read the log, and so kept its replicas and shares. It now wipes them on the word of two others.
One is not enough, since that one may be a removed node of whose removal it has not heard.

## Two signatures

| Option | Why not, or why |
| --- | --- |
| Count the receipts | Their signers may be revoked, and a tenant without data has none. |
| Sign each completion in the log | One more entry for each batch, and a signature that a rotation voids. |
| A second node signs the head, on request | Chosen. The head commits to every fact of a certificate, any member can derive it, and one call serves all certificates until the log grows. |

An offline verifier cannot know the cluster's size, so the number is part of each endorsement. A node that was endorsed
alone keeps its 1, and so growth to three writes a `cluster.pub` that raises it.

## Old certificates under a new key

The old key must prove what it had signed, and nothing new. Signing the last head is not enough for that: a certificate
shows an earlier head, and the proof between the two is not in the auditor's hands. Listing every leaf would cost 32 bytes
an erasure. The log grows a proof at a time, so `cluster.pub` lists those heads, at 16 bytes each.

## What is left

Members are trusted to append to the log. Two former nodes together can sign until the keys are rotated.
