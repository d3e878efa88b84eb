# A stored write got `unavailable` with no fault

**Found by** a developer (a model), with the test of random histories.

**How it showed.** A write that added a subject now and then got `unavailable`, though it was stored.

**Cause.** The duty that finishes left-over writes could store its second half first. The call took that for a failure.

**Fix.** The call looks at the record's version.

**Test.** `test_a_write_whose_second_half_another_task_has_stored_is_answered`.

**Cost.** None.
