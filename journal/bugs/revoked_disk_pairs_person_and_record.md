# A node's folder confirms which record an erased person was in

**Found by** a tester (a model), with the script `revoked_disk_pairs_person_and_record`.

**How it showed.** Ada was added to Ben's ticket and then erased. Each node's folder, a revoked one too, held her digest beside the
ticket's, and the audit key that tests a guess of both. It gives no text, and nothing without a guess of both ids.

**Cause.** The control log holds the pair so that a restore keeps it. Each node and its etcd keep that log unencrypted.

**Tried.** `experiments/blinded_subjects.patch` encrypts each subject in `LogSubjects` as one AES block, so lookups work both ways. A fixed key
stood in for one that the keepers would share. The script then held on three real nodes. But the same folders still confirmed the guess:

| Her record | On the revoked node | On a node that stayed |
| --- | --- | --- |
| Gained her, and she was erased after the node died | No | `LogReached` |
| Gained her in a spread tenant | `LinkSubjects` | That, and `LogReached` |
| Was redacted to drop her | `LinkSubjects`, `Redact` | Those, and `LogReached` |
| Was hers from the start, and she was erased before the node died | `LogReached` | `LogReached` |

`LogReached` names no person, but follows her tombstone in the same tenant. So the patch would have satisfied the script and left the leak, and we did not take it.

| Other option | Why not |
| --- | --- |
| Encrypt the whole log under the node's data key | A node learns from the log who holds that key's shares, and etcd must run before that. |
| Encrypt under the cluster's secret | That is in the same folder. |
| Delete the entries at the erasure | A revoked disk deletes nothing, and receipts commit to the entries' hashes. |
| Keep the audit key out of the folder | Existing folders have it, and it cannot change, since tombstones depend on it. It could serve new clusters. |
| Seal each person's pairs under a key that her erasure destroys | `LogReached` must stay readable after that erasure, since it is what keeps her records out after a restore. |
| Hide the reached records among decoys, or in a filter with false matches | The door would refuse the decoys too, and so delete bystanders' records. |
| Log the reached records of many erasures together, and late | A tenant with one erasure still shows the pair, and a restore in the meantime brings the record back. |
| Keep the reached records only in the bundle, or in the replicas' encrypted files | The log has them for the case that those files are lost. A node's folder holds the secret that the bundle's log is sealed with. |

**Tried second: a second key, for records alone.** It was dealt through the vault, and worked on real nodes. But it could serve only new clusters,
since items' keys cannot change, and a folder still confirmed that two guessed people had shared a record.

**Fix.** [The audit key itself leaves the folders](../common-keys.md). No digest changes, so existing clusters gain too. The pairs stay in the log, and no folder can test them.

**Tests.** `tests/simulation/access/test_audit_key.py`, `tests/config/test_secrets_file.py`, and on real nodes `tests/cluster/test_common_keys.py`.
The script reads the key from the folders before the nodes have started. It holds if it reads them after the crash.

**Left.** Copies of folders from before the overwrite, `encrypt=false`, and a cluster with one keeper.
