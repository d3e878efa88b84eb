# An edit ends the retrials of a chunk that is set aside

**Found by** a tester (a model).

**Symptom.** A sound chunk that a broken worker had set aside stayed without a vector, if an edit moved it within its record. Only a new
primary or `efface jobs retry` offered it again.

**Cause.** A verdict is kept by the chunk's place. When it came due and nothing was set aside at that place, it was dropped, and the
record still counted as reviewed.

**Fix.** The primary then forgets all of the record's verdicts, and doubts whatever it finds set aside there, as a new primary does.

**Test.** `test_a_chunk_is_offered_again_though_an_edit_has_changed_its_place` in `tests/simulation/jobs/test_retrials.py`.
