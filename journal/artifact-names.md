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
