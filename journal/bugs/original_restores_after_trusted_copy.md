# The original bundle restored after a copy had taken its place

**Found by** a tester (a model), with the script `original_restores_after_trusted_copy`.

**How it showed.** A cluster was restored from copies and lost again, and the first site's storage came back. The restore asked for no word, and served a person who had been erased since.

**Cause.** A restore from a copy leaves the original behind as `snapshot move --abandon` does, and noted nothing.

**Fix.** It adds a line to `abandoned-bundles.txt` beside the key, with an id that its `Restored` carries.

**Test.** `test_a_copy_of_the_bundle_needs_the_operators_word_and_certificates_say_so`.

**Cost.** That file must be kept beside every copy of the key. If the restore's nodes never start, its line must be deleted before the original restores unasked.
