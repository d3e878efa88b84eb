# A write that replaced nothing got `unordered`

**Found by** a tester (a model), with `blind_probe.py`.

**How it showed.** A first vector for a stored text was refused without `seen`, also after `reembed`. So was the first content of a registered record or a declared artifact.

**Cause.** Any difference counted as a replacement.

**Fix.** Those three do not.

**Test.** `test_a_first_content_or_a_first_vector_replaces_nothing`

**Cost.** None.
