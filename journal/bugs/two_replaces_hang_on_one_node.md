# Replacements that waited, or were called off, broke certificates

Found by a tester (a model), with the scripts `two_replaces_hang_on_one_node` and `called_off_replace_breaks_auditors_pub`.
Both came with [the list of outgoing nodes](former_nodes_sign_certificates.md).

**How it showed.** With n1 and n2 both to be replaced, a crash of n3 gave 503 for certificates, and `client.toml` named no
running node. Once both were called off, n1 and n2 signed together, and the `cluster.pub` from meanwhile rejected that.

**Cause.** A node is outgoing from the moment of `replace`. A majority could be so at once, and could come back from it.

| Option | Why not, or why |
| --- | --- |
| List a node only once its successor has started | Without `--wait` no command would list it, so former nodes could sign again. |
| Refuse only what leaves a minority that stays | Two of five could still be listed together and called off. |
| One replacement waits at a time | Chosen. Two nodes stay, and a file lists at most one node that can come back. |

**Fix.** A second `replace` gets 503 until the first one's successor has started or is removed. It is no 409, since a node
that was just started makes it succeed on a retry. A node whose replacement was called off never signs alone, nor with only a
leaving node (`signers.unfit_beside`). `client.toml` drops a node that may stay only if two others are active.

**Tests.** `test_a_node_that_stays_signs_every_certificate` and
`test_the_client_file_keeps_two_running_nodes_while_all_are_replaced` asked for the refusal of the third `replace`, and now
ask for that of the second. New: `test_two_nodes_that_a_cluster_pub_has_listed_never_sign_together`.
Both scripts now stop at their second `replace`.

**Cost.** Several nodes are replaced one after another.

**Two calls at once.** The check was first made only before the entry was logged, so both could pass. So could two `add`s at one
address. `control/joining.py` now holds the rules, and the state asks it as it applies the command. Earlier entries are not
checked, and replay as they did. Test: `test_of_two_new_nodes_at_once_that_exclude_each_other_one_is_refused`.
