# Nodes started on a backup at another path with only a warning

**Found by** a developer (a model), who listed it as a limit of [the check of a bundle at a start](../start-on-a-backup.md).

**How it showed.** Once the original was gone, such nodes served people who had been erased since, and certificates listed no doubt.

**Cause.** The copy looks just like a cluster that was moved, and was taken for one.

**Fix.** The nodes wait until the operator says which it is: `efface cluster trust-backup`, with `--moved` for a move. That is refused if the original has an erasure that the copy lacks.

**Test.** `test_a_copy_in_another_place_is_refused_until_it_is_said_to_be_moved`, and `test_outside_witness.py` on real nodes.

**Cost.** A stopped cluster that is copied to another path or machine needs one command. A folder that is only renamed needs none.
