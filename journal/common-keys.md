# Keys that no folder keeps

**The problem.** A node's `secrets.toml` held two things that outlived its revocation. With the audit key, a dead disk
[confirmed who had which record](bugs/revoked_disk_pairs_person_and_record.md). With their own keys, two dead disks
[signed a certificate](bugs/former_nodes_sign_under_old_key_file.md). Testers (models) showed both on real nodes.

**The design.** Both the audit key and a new *certificate secret* are dealt like data keys, to every node (`cluster/keys/common_keys.py`).
Each costs one more dealing when the members change, and nothing on the path of a request.

## The audit key must never be lost

Tombstones depend on it, so it cannot be replaced.

| Danger | Answer |
| --- | --- |
| Two partial dealings, of which a later majority holds too few shares each | A node overwrites the key only after a full dealing, which it has opened and compared. |
| A power cut or a new control store takes the dealing out of the log | The node first syncs its log, and waits until the dealing is published. |
| Shares rot or are lost | Every running node has the key, and deals it again. |
| No node has it, and too few shares are left | Each `secrets.toml` keeps it sealed to `recovery.key`. `efface cluster unlock` gives it back. |
| A restore, even from folders alone | The bundle, the catalog and the folders have the key or its sealed form. |
| A crash while the file is changed | The sealed form is appended in a sector of its own, and synced. The key and the checksum then change within the first sector. |
| An earlier release reads a missing key as an empty one | The file's format rises in that same sector. |

| Other option | Why not |
| --- | --- |
| Give each founder one share, and never write the key | Existing folders need the overwrite anyway, and one path for both is tested by every test. |
| Replace the file by a rename | The unit for systemd makes only the file writable, and the old blocks would stay. |
| Keep the sealed form only in the log | Old data folders beside a newer `secrets.toml` would have neither form. |
| Overwrite it with one keeper too | That keeper's share is the key, so there is only the risk. |

**Cost.** A node that has started names nothing until half of the nodes give their shares. It used to forward erasures before that. One test
needed this of the lone founder of a new era, and now leaves the key in that node's folder.

## The key for certificates

It is the HMAC of the node's own key under the certificate secret, which is an HMAC of `signing.key`. So the operator can endorse it offline and keeps
no new file, and `recovery.key` gives the secret back. Certificates keep their format. The node's own key gets an endorsement of another form, which no verifier takes.

| Other option | Why not |
| --- | --- |
| A whole key for each node in the vault, destroyed at its removal | The leader opens other nodes' keys to deal them again, and could then sign for them. It also doubles the dealings. |
| Derive it from the audit key, with no second dealing | Auditors get that key, and every folder of an earlier release has it. |
| Let each node make its key in memory | The operator would have to endorse it after every start. |

**Left.** A running member has the secret, so it can sign together with a former node's folder, as it could before.

## Found by a tester (a model)

| What happened | Fix |
| --- | --- |
| Each added node's folder had the certificate secret. One that was never started let any dead node's folder sign. | The folder brings the secret only to a cluster in which some member has no key for certificates. |
| With `encrypt` turned off between `efface init` and the first start, no erasure ever completed, since nothing took the secret from the folder. | The signer takes it. Such a cluster refuses later keys that need keepers. |
| With `encrypt=false`, `cluster add` could copy a removed node's folder, and so write one with no audit key. | It copies a member's. |
| Every node asked all before it whether they were up, and opened both keys before the overwrite. That doubled a simulated start of 60 nodes. | Turns go by rank alone, and only the voters open the keys. |

That start took 477,000 steps with no common keys, 810,000 while every node opened them, and 565,000 now. Going by rank alone saved no time, and three entries of the log.
