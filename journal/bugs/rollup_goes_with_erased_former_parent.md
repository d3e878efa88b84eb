# A restore removed a living roll-up whose parent's former record was erased

Found by a tester (a model), with the script `rollup_goes_with_erased_former_parent`.

**How it showed.** After a snapshot, a roll-up's only parent was posted from another record, and its former record was erased.
A restore removed the roll-up, and posting the parent again did not bring it back.

**Cause.** The door judged the snapshot's artifacts before the facts were replayed. It found a parent with no future, and dropped the child's outline.

**Fix.** While a shard is reloading, the door keeps the outline of an artifact that has parent artifacts. The replay turns an erased parent whose post
was lost into a [vacant one](restore_deletes_roll_up_of_replaced_artifacts.md), with no name, content or ancestors. It then removes the outlines that still have no parent.
An artifact that is named after an erased person goes at the door, as before. A restore from folders reads the facts itself, and keeps only the
outlines that they call for, since no purge comes for the snapshot that it makes.

**Test.** `test_a_roll_up_awaits_a_replaced_parent_whose_former_record_was_erased`, and
`test_a_restore_leaves_no_outline_of_a_roll_up_whose_parents_were_erased_and_not_replaced`.

**Cost.** A replay reads each erased roll-up once. The facts do not say what the lost post was made from. So if that was erased too, and the loss came
before the snapshots' purge, the roll-up stays set aside, with no content, until it is deleted.

**An erasure after the restore** took both in the same way, if it came before the parent was posted again. The door now leaves such a parent
a vacant outline with no name in place of its stub (`last_stub`), unless its name was the erased person's, which bars the post too.
The test is `test_a_roll_up_awaits_a_lost_post_though_its_former_record_is_erased_after_the_restore`.

**Three siblings** were found by another tester (a model). Their tests are in tests/simulation/lineage/test_replaced_parents.py.

| What happened | Fix |
| --- | --- |
| The replaced parent was itself a roll-up, whose former parents were erased. The door kept its outline, so the replay did not note its lost post, and then removed it with its children. | The replay notes the lost post on such an outline too. |
| A preview called the children lost, though they stay set aside. | The preview and the certificate's count ask the door's own rule (`awaited_post`). |
| Earlier snapshots kept the erased parent's name, since their purge took the vacant outline for one that will be rebuilt. | The purge takes every row of an artifact whose outline has no name. |

**A second restore** still removed the roll-up, if it came after the erasure and before the parent was posted again. The purge takes every row of
that parent, so the snapshot no longer told that a post was awaited. The replay did not mend that, since the row already had the fact's seqno.

| Option | Verdict |
| --- | --- |
| Replay a fact whose seqno a stub already has | Not built. A sheet goes once every kept snapshot is later than it, and a rebuild raises the seqno. |
| A third row with the nameless outline, which the purge spares | Not built. The purge and the verifier would each need a second kind of target. |
| The index keeps each row's `superseded_at`, and a row with no key is read as a vacant outline | Chosen. It is one seqno, so the purge still takes every row, and snapshots that share the row have it too. |

A parent that is deleted later goes with its fact, and the children of one that is posted and erased go with their own rows.
The tests are the last two of tests/simulation/lineage/test_replaced_parents.py.
