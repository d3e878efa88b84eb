# A write that was stored and then redacted was called stale

**Found by** a tester (a model), with `redaction_forgets_stored_try.py`.

**How it showed.** A write was stored and served, its reply was lost, and the record was redacted. The retry was told
that it had not been stored.

**Cause.** The redacted version began an empty history of writes.

**Fix.** It takes the history over. Whole digests would let the key's holder test guesses at a redacted PIN, and empty
ones would cast doubt on every new client's write. So a digest now has a second part, of the token alone, and a
redaction keeps only that.

**Test.** `test_a_write_that_was_stored_and_then_redacted_is_not_called_stale`.

**Cost.** Four bytes on disk for each write that an item remembers, of which there are at most nine. Earlier digests
still match.
