# The wider of two upgraded custodians deleted the other's rows

Found by a model that read the code.

**How it showed.** Custodians of 0.2.0 had the prefixes `t1` and `t10`. If the first one's new purger started first, it
took all entries for its own.

**Cause.** A custodian of 0.2.0 has left neither a fingerprint nor a claim.

**Fix.** It has left a note. A purger with no fingerprint yet stops if another's note lies inside its store, and `add`
waits until the other's store is known. Making every upgraded purger wait for all the others was rejected, since a
purger in another language may never give a fingerprint. Two custodians of OpenSearch with the same first index shared
one note. So a purger with a pattern or several indexes also waits while a custodian of other tenants has no fingerprint.

**Test.** `test_two_upgraded_custodians_with_the_same_first_index_are_told_apart`,
`test_the_wider_of_two_upgraded_custodians_deletes_none_of_the_others_entries`,
`test_a_partitions_note_is_an_inner_one_of_its_parent_alone`,
`test_an_earlier_releases_note_is_anothers_unless_it_is_in_the_first_index`.

**Cost.** A retired custodian's note stops such a purger too, until `add` is run again. Of several upgraded custodians with
patterns, all but the last need `add --apart`, even if they share nothing.
