# The upgrade left artifacts that 0.2.0 had rebuilt under an erased person's name

**Found by** the author of the rule for artifacts' names, by reading it.

**How it showed.** `profile/u17`, rebuilt by 0.2.0 after the erasure of `u17`, was still served after the upgrade.

**Cause.** The rule asks the lineage, and the rebuild had cut it.

**Fix.** The door [judges such an artifact by its name alone](../old-meta.md). With three real nodes of 7b6c808b and `encrypt=false`, no file held her id after the upgrade, and strangers' artifacts stayed.

**Test.** `test_the_upgrade_takes_a_rebuilt_artifact_that_is_named_after_an_erased_person`

**Cost.** In a tenant that had an erasure under 0.2.0, each start looks up the names of the artifacts that 0.2.0 may have rebuilt. A stranger's artifact among them goes if its name holds an erased id.
