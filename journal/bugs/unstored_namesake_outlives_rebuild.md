# An artifact outlived a namesake whom a former parent had gained

**Found by** the author of the rule for artifacts' names, by reading it.

**How it showed.** A record gained `u17` after `profile/u17` was made from it. The record was erased by its id, redacted or deleted, and the artifact rebuilt. The erasure of `u17` then left it.

**Cause.** Namesakes were stored only from the lineage of a new version, which no longer had that record.

**Fix.** Both steps that cut a lineage first store whom it shows: the purge in the outline, and a build from the version that it replaces. That also covers artifacts that 0.2.0 stored with no namesakes.

**Test.** `test_a_name_goes_with_a_person_whom_a_former_parent_gained_after_the_post`

**Cost.** A rebuild looks up the parts of its names twice more.
