# An old `cluster.pub` vouched for its nodes for ever

**Found by** a tester (a model), with the script `former_nodes_sign_under_old_key_file`.

**How it showed.** Two of five nodes were removed. A certificate of an erasure that never was, signed from their folders, verified under
the `cluster.pub` from before, also with the clock five years on.

**Cause.** [A new file shuts former nodes out](former_nodes_sign_certificates.md), but nothing made an auditor fetch one.

**Fix.** Each file has a signed date. A year later it verifies only the heads that it lists, until `efface cluster publish-key` writes
another or the auditor passes on the operator's word. `efface verify` prints the date whenever the result depends on it.

| Option | Why not |
| --- | --- |
| Compare the file's date with the certificate's times | The forger chooses those. |
| Let the nodes' endorsements expire | An operator who forgets would stop all certificates, and not only one auditor's check. |
| Refuse a file with no date | Earlier releases' certificates must verify with the files that came with them. They get a line that says what is not proved. |

**A file with no date** at first never expired. It now counts as written on the day of 0.2.0, the last release that wrote none. So an auditor's
check goes on working at the upgrade, and there is a year in which to hand out a new file. After that it needs `--trust-old-key`, as any expired file does.
The file's time on disk was no use, since a copy renews it.

**Test.** `test_a_key_file_vouches_for_later_certificates_only_for_a_year`, on real nodes.

**Cost.** One command a year, with `signing.key`. A true certificate is refused under an expired file, with the cure in the message.

**What no fix can reach.** Within the year, the forgery verifies. The check has the file, the certificate and a clock. All three are
the same if those two nodes have stayed and signed truly, so refusing it would refuse every certificate that is newer than the file. A shorter
life only moves the line, and needs the offline key more often.

That argument covers only the verifier, as a tester (a model) pointed out. Two measures on the signers' side followed.

**The key is destroyed.** A node that leaves overwrites its own key in `secrets.toml`, and the operator's commands overwrite the copy in the cluster's folder.
The file is changed in place, so that its owner and its links stay. A node that is started from such a folder wipes its data and exits with 0.
Test: `test_a_removed_nodes_folders_lose_the_key_with_which_it_signed`, on real nodes. A dead machine's folder, or a copy, stays out of reach.

**Tried, and failed: a majority signs** ([the patch](../../experiments/majority_signs.patch)). Two former nodes of five then forge nothing. But the number is in each
node's endorsement, so five nodes that have shrunk to three need all three, and give no certificate with one down. New endorsements need `signing.key`, without
which a node must be removable. Weaker ones that were made beforehand would lie in the former nodes' folders too.

**Fixed for a dead machine too.** Each node now certifies with [a key that its folder does not have](../common-keys.md). The test is
`test_what_two_former_nodes_of_five_sign_does_not_verify_under_an_earlier_key_file`. A cluster of an earlier release gets such keys from `rotate-keys`.
