# A patch of a legal `meta` got `too_large`

**Found by** a tester (a model), with the script `patch_of_legal_meta_too_large`.

**How it showed.** One small key could not be added, though a whole write of the same `meta` was stored.

**Cause.** A write's `meta` was measured as JSON and as MessagePack, and a merged one only as JSON.

**Fix.** Both use one function.

**Test.** `test_a_patched_meta_is_measured_as_a_written_one_is`.

**Cost.** None.
