# Trusted folders shredded the only shares of their keys

**Found by** a tester (a model), with the script `backup_from_before_a_dealing`.

**How it showed.** All folders were backed up, and one disk was then swapped. Later the backups were started with `--trust-disk`, as
the runbook says. The nodes shredded every share that they had brought, and loaded for ever.

**Cause.** The swap had the keys dealt again. The log from the bundle named only the new dealing, whose shares were on no disk. A keeper
swept whatever the log did not name, though the earlier shares opened the same keys.

| Option | Verdict |
| --- | --- |
| Refuse to start if the present dealings lack shares | Nothing would be shredded, but the backup would still not open |
| Keep every past dealing in the state | It grows with each change of members, and earlier checkpoints lack them |
| **Keep the earlier share until there is a new one** | Chosen |

**Fix.** A keeper that lacks its share of a living key keeps an earlier one, if the log says that it has swept that already. So it
never reports a sweep that it has not made. A node that cannot open a key asks for such shares, and reads their threshold in the log
(`cluster/keys/former.py`). The key is then dealt anew, and they go. A destroyed key's shares go at once, as before.

**Test.** `test_trusted_folders_open_the_keys_that_were_dealt_again_since`, after a swap, an added node and lost shares.

**Cost.** Any old disk keeps its old shares for some seconds longer. The search of the log reads it from the dealing before theirs.

**Left.** A node whose key has been destroyed since the backup cannot read its folder, which is the purpose of that. It starts anew if two
other replicas are whole. If more keys were destroyed, a restore may be needed.
