# An event after a give-up hid the lost write that a folder still had

**Found by** a tester (a model), with the script `sweep_shadows_recovered_writes`.

**How it showed.** A sweep registered a lost record, which created it empty. A restore with folders from both sides kept
the empty one. A late event or a patch did the same, and the lost record's artifacts stayed lost.

**Cause.** The merge took the highest version whole, and any change after a give-up has a higher one. The record also
had a new number, which the old artifacts did not name.

**Fix.** `folders/forks.py` unites the two sides part by part, by the stamps that order a record's events, and unites
their subjects. A part that no event has set has a stamp of its own, so that a registration differs from an empty write.
`folders/renumbering.py` gives the artifacts the record's new number. Giving the record its old number was tried first,
and the model test showed that both can be in use. Stamps cannot tell whether an event with no revision came before the
give-up or after it, so such a part of the later side stays. So does a record that release 0.2.0 or earlier has
registered, which is stored as an empty write.

Three cases were left at first, and are fixed:

- A patch hid a lost edit that had no revision. A record that is written after a loss now notes the version that it was left with, and the
  parts that it has been given since. It does so for each loss: a tester (a model) beat a single note with a second give-up, and with
  patches that changed nothing (`second_give_up_hides_first_lost_edit`, `idle_patches_hide_lost_edit`). A later stamp for such events was rejected, since many rules take the lowest one for no revision at all.
- `restore_ignores_idle_event`: an event that changes no value takes no version, so the two sides were not united. They now are
  whenever their seqnos differ.
- `cited_again_loses_lost_artifacts`: each side had given a remote record a number of its own, and only those of changed records were mapped.

**Test.** tests/simulation/restores/test_folder_forks.py, and `test_a_restore_has_all_that_its_inputs_held`.

**Cost.** A record that only registrations or upserts have set stores about 20 bytes more. A restore reads records that
changed on both sides once more, and keeps the united ones in memory.
