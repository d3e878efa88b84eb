# Primaries sign their binders

**The problem.** A binder is sealed under the cluster's secret, which every node's folder has and which never changes. It holds the keys of its sheets, and
carbons are sealed to a public key. So a removed node that could still write to the bundle could make a give-up delete records, or give them other text.
That was read in the code, and tests/simulation/bundle/test_signed_recovery_manifests.py shows it.

**The design.** Each primary makes an Ed25519 key in memory, and logs its public half before it first writes the binder. It [waits until the bundle has that entry](bugs/old_folders_take_binder_for_damaged.md).
It signs each write. The binder has a hash of each sheet and carbon. A binder under any other key, or an object with another hash, counts as damaged, and so is saved again or warned of.

| Option | Verdict |
| --- | --- |
| Sign with the node's own key | No. A dead node's folder keeps that, and its binders must still be believed after its removal. |
| Believe only the last key in the log | No. A primary may die between logging its key and its first write. |
| Believe every key that was ever logged | No. The state would grow with each term. |
| Keep the keys from that of the binder which the new primary has found | Chosen. That is two keys for each shard, as a rule. |
| Have a restore check the key too | No. Whoever can forge a binder can forge the log that a restore reads. |

**Binders of 0.3.0** have no signature. One counts only while the log has no key for its shard. The first primary logs a second entry once its signed binder
has landed, which ends that, and it hashes the old sheets in the background. A restore or a recovery opens the same window once. Going on with a copy of
the bundle does not, since a writer of the bundle can make it look like a copy.

**Cost.** One signature for each write of a binder, about 50 bytes in it for each object, and one entry of the log and one write of the bundle's tail for each term. None of it was timed.

**Limits.** A writer of the bundle can still destroy objects, put back a signed binder together with its count, or mislead a restore. So `efface cluster remove`
tells the operator to withdraw the node's access.
