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

**Tried second: a key for records. It works for new clusters, and is unfinished.** `experiments/record_key.patch` applies to c2b44a9b.
A reviewer (a model) had proposed to blind the record in all four commands. The patch instead makes the digests of records and redactions under a
second key, so no command changes, and a node needs no key to apply the log. It came too late for testers, so we did not take it.

- `efface init` makes the key, appends it to the operator's `audit.key`, and seals it to `recovery.key`. A restore opens that copy, which is in the bundle.
- Each founder's folder gets one share. The founders deal the key through the vault, and then overwrite those shares.
- A node gathers the key into memory, and checks its hash. Until then it is not ready, its stores wait, and it answers 503 to whatever names a record.
- If too few shares are left, a running node deals the key again. If none has it, `unlock_snapshots` gives it back from `recovery.key`.

Each test ran once in the form given. "Earlier" means at 43085fac, before the patch's last changes, to readiness and to the founders' turns.

| Tests | Result |
| --- | --- |
| New, on three real nodes: a revocation, a restart of all, and a restore | Passes. No node's folder has the key, or the record's digest under the audit key. Erased records stay out |
| New, simulated: the four rows of the first table, which all fail without the key | Three pass. `hers` passed earlier, and now fails its control that every log has the true digest. The dead node may have lost an unsynced entry; we did not check |
| New, simulated: all shares are lost | Passes |
| New, simulated: two people's digests lie side by side | **Fails**, and is marked so |
| The bug's script (earlier) | Holds, but it only tries the audit key |
| `config/test_init.py`, `cli/test_redacting.py`, `simulation/test_readiness.py` | Pass |
| 28 tests of `tests/upgrade` (before the founders took turns) | Pass |
| 170 simulated tests of keys, restores, redactions, links and membership (earlier) | 169 pass. Sixty founders raced to deal the key; they now take turns, and that test passes |
| `test_it_is_run_again_when_its_node_dies_with_entries_that_only_the_bundle_has` (earlier) | **Fails** in both cases. It erases a record through a lone node of a new era, which now waits for the others' shares |
| 32 random schedules (before the founders took turns) | 31 pass. In seed 23 the replicas differ on a deletion's marker. It has `encrypt=false`, and so no record key. It passes at 6ba63fb2 without the patch. The cause is unknown |
| `test_a_seed_tells_the_same_story_in_any_process[1]` | Fails, but that seed's stories also differ without the patch |
| All others | Not run |

**Left to do.**

1. Settle the failures above, and run the rest. The two known-bug tests still fail, since `world.digests` has the record key. The new tests replace them.
2. Post a problem for a node that lacks the key, and give the operator a command for it. Let stores start without it, or purges of people wait too.
3. Model the founding in `models/keys.py`. A founding share goes once any dealing lives, even a partial one. Test read-only folders, which the node now writes to.
4. Check `efface verify --record` with a whole certificate, and document the longer `audit.key`, `record.share`, and the new fields of `secrets.toml`, the bundle and the API.

**What it cannot do.**

- It does not help existing clusters, even after a restore, since items' keys cannot change. Nor does it help with `encrypt=false`, or with one keeper, whose share is the key.
- A folder still confirms that two guessed people shared some record, and how many records an erasure reached.
- The key never changes. A majority of the shares of one dealing gives it for good, and so do copies of a majority of the folders that `init` wrote. Any admitted node can ask for it.
- Whoever learns a record's digest elsewhere, as from an outside row's key, can still find it in the log.

**Tests.** `tests/known_bugs/test_false_proofs.py`, which is expected to fail.
