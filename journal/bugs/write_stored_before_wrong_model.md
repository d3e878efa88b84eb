# A refusal said that nothing had changed after a try that was stored

**Found by** a tester (a model), with `write_stored_before_wrong_model.py`.

**How it showed.** The reply to a write was lost, and the tenant's model changed before the retry. The client raised a
plain `Refused`.

**Cause.** Only a 401 was read in the light of earlier tries.

**Fix.** Every call raises `PartlyRefused` for a refusal that follows a try whose fate is unknown. The exceptions are
those that the earlier try must have met too: a malformed request, and one that is too large for the same URL.

**Test.** `test_a_write_that_was_stored_before_a_change_of_model_is_not_said_to_have_changed_nothing`.

**Cost.** A batch that one URL has left unanswered, and that another's proxy finds too large, is no longer sent again in
halves, which could have stored it twice.
