# The audit took an artifact for an orphan while its source was on its way

Found by a random schedule.

**How it showed.** After a failed sync a replica had kept an artifact and lost its source, neither of which it had acknowledged. It stayed trusted, and
the audit came before the primary had sent the source again. It reported a leftover, purged the artifact there, and had the replica repaired.

**Cause.** A verification begins with a flush, after which the replica has all that its primary has. The audit has none.

**Fix.** Until a replica serves, the audit passes over a slice that withholds an artifact.

**Test.** `test_the_audit_spares_an_artifact_whose_source_the_primary_has_yet_to_send_again`.
