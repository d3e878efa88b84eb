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

**Test.** `test_a_key_file_vouches_for_later_certificates_only_for_a_year`, on real nodes.

**Cost.** One command a year, with `signing.key`. A true certificate is refused under an expired file, with the cure in the message.

**What no fix can reach.** Within the year, the forgery verifies. The check has the file, the certificate and a clock. All three are
the same if those two nodes have stayed and signed truly, so refusing it would refuse every certificate that is newer than the file. A shorter
life only moves the line, and needs the offline key more often.

That argument covers only the verifier, as a tester (a model) pointed out. Two measures on the signers' side have not been tried. A node that leaves in
good order could destroy its key, and `efface cluster remove` the copy in the cluster's folder. And a majority could have to sign, instead of two. Neither
reaches earlier copies of a former majority's folders.
