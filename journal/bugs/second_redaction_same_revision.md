# A second redaction at one revision redacted nothing

**Found by** a tester (a model), with the script `second_redaction_same_revision`.

**How it showed.** It got `stored` and the first one's complete erasure. A summary still served the words, and the
dropped person stayed.

**Cause.** Any redaction at the last one's revision passed as its repeat, and so as an ordinary write.

**Fix.** The record keeps a digest of its redaction, and another one at that revision is refused. For a record of an
earlier release the digest is made from its content.

**Test.** `test_only_its_repeat_or_its_vectors_are_taken_at_its_revision`.

**Cost.** Twelve bytes in a redacted record.
