# A start on a backup counted as no loss

**Found by** a tester (a model), with the scripts `trust_backup_keeps_retention_running` and `trusted_backup_reuses_row_key`.

**How it showed.** After `efface cluster trust-backup`, retention deleted a ticket that a lost write had reopened. A lost record's id got the same row key
for another person, so the gate allowed an erased person's outside row. A request said `found: false`, and two edits got one version.

**Cause.** Each command decided for itself what follows from a loss, and the adoption of a copy did nothing.

**Fix.** The node logs the adoption in one entry with a start on the operator's word, which both releases count as a loss. One that sees the bundle late starts again.
`Losses.record` takes every loss, and `cluster/control/after_losses.py` has the consequences. From version 8 the terms leap as in a restore.

A start with a bare majority counted as a loss, but let retention run. To pause it there would need an operator after most power cuts. So from version 8 retention
waits for the missing node's merge, and is paused only if that node is revoked.

**Test.** `test_consequences_of_losses.py`.

**Cost.** It counts as a loss even if only the bundle was a copy, and so does a later move of such a cluster. After a start with a bare majority, a run of retention gets 503 until the other nodes are back.

**A fault of this fix,** which a tester (a model) found with `move_after_backup_counts_as_loss`. The tail said only that some adoption had been on the operator's word, so every later move
counted as a loss too. It now lists the adoptions since that one (`test_a_move_after_a_start_on_a_backup_is_no_second_loss_and_hides_no_first`).

**A second fault,** found with `backup_elsewhere`. Nothing said why retention waited after a start with a bare majority. Status now warns, and the 503 gives the same reason,
with the missing nodes' names (`test_retention_waits_for_the_node_that_a_bare_majority_lacks_and_is_paused_if_that_is_revoked`).
The fix had also dropped an `assert` from the test of a writer's wrong clock in `test_originals.py`. That is back, and holds.
