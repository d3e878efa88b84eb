# Whom an artifact's name stands for

**Problem.** A rebuild keeps an artifact's id, kind and recipe, so `profile/u17` must go with `u17`. But a part of a name
is only a guess at an id: the recipe `digest-v2` has nothing to do with a user called `v2`.

**Options.**

- Test each guess against everybody who was ever erased. This was the first rule, and it removed strangers' artifacts.
- Ask the lineage at the erasure. That is not enough alone: a rebuild cuts the lineage, and a purge takes the subjects
  off the records' stubs, so a restore and the verifier could not come to the same answer.
- Keep her records in the lineage, as is done for `meta`. An erased record cannot stay there, since it makes the lineage dead.

**Decision.** A post or a build stores the digests of the ancestors' subjects that the names hold, as
`ArtifactDetail.namesakes`. A build keeps the earlier ones, and a post that is no repeat starts afresh. The digests
tell nothing that the names do not. The door, the slice's index, the preview and the verifier all read this field.

The door also asks the lineage, for an artifact of an earlier release and for a subject that a record has gained since.
So a purge, and a restore from folders, judge the artifacts before they take the subjects off the records. The door
removes at least what the slice refuses to keep, or the purge would never end.

An address or an international number can mean nothing else. It stops a rebuild whatever the lineage, as in 0.2.0.

## Ids that are numbers

Up to 0.3.0 a bare number never counted, since `week/17` need not mean customer 17. But help desks number their users, so
`profile/360012345678` outlived its person in the most ordinary set-up, if it had a parent that was not hers.

The lineage already rules out nearly all chance matches: `topic/4417` must have been made from a record of user 4417. That is likely only where
few artifacts share all people, as weeks, days and years do. So a number now counts from four digits up, unless it is a year from 1900 to 2099, alone or before a mark, as in `2026-05`.
A chance match costs an artifact that can be posted again, as it does for `topic/billing`. The cleaning of what 0.2.0 rebuilt has no lineage
to ask, and still passes over numbers. The tests are `test_no_name_that_outlives_a_rebuild_stands_for_her` and
`test_the_lineage_shows_a_namesake_whom_the_post_did_not_store`.

**A wrong guess.** A tester (a model) found two more names that many people share. A nightly summary's id ends in the number of its first record,
so `nightly/0/1001` went with user 1001, and nobody posts a nightly summary again. And the recipe `summary-1024` cost every shared summary
of user 1024. A bare number now counts in neither. The tests are `test_the_number_in_a_nightly_summarys_id_is_nobodys` and a case of the first test above.
