# A retried deletion or post of an artifact landed twice

**Found by** a tester (a model), with `artifact_deleted_twice.py`, and by another with `retried_artifact_lands_twice.py`.

**How it showed.** The reply to a deletion was lost, and another caller posted the artifact anew. The retry deleted that
too. A retried post likewise landed over another's deletion and post.

**Cause.** A stub has no body, and so no history of writes. The fence made up for that only while a deletion's stub
stood, and the next post began an empty history. An erasure's stub had no such rule at all.

**Fix.** Every stub stands for any write up to its seqno, and the next post begins its history with that entry. Keeping
the digests in the stub would have changed the format of a slot.

**Test.** `test_a_write_that_was_stored_does_not_come_back_over_an_ids_next_life` and
`test_a_post_that_an_erasure_has_taken_is_not_judged_again_after_the_next_post`.

**Cost.** If a try gets no answer, and its token is blank or older than the artifact's last stub, the client raises
`Unavailable` even if that try never arrived.
