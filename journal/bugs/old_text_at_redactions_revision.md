# A write at a redaction's revision brought the old text back

**Found by** a tester (a model), with the script `old_text_at_redactions_revision`.

**How it showed.** The source's next event had the number that an officer had used, and was stored over the redaction
after its certificate.

**Cause.** Only a lower revision was refused.

**Fix.** Within one revision a redaction outranks writes and patches. One that brings only vectors is still stored.

**Test.** `test_only_its_repeat_or_its_vectors_are_taken_at_its_revision`.

**Cost.** Such an event gets `stale`.
