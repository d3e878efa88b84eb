# After a restore from copies, the old cluster served erased people

**Found by** a tester (a model), with the script `restore_from_copies_leaves_old_serving`.

**How it showed.** The old nodes were paused during a restore from copies of both places. They resumed with the originals, and served a
person whose erasure the new cluster had completed.

**Cause.** The restore claimed the copy, and could tell that it was one only from an old node that answered.

**Fix.** Each tail says where and when the cluster wrote it. Anything else [needs the operator's word](../restore-on-trust.md), which certificates list.

**Test.** `test_a_copy_of_the_bundle_needs_the_operators_word_and_certificates_say_so`.

**Cost.** A restore from a copy of the bundle needs `--trust-backup`. Each write of a tail in a folder first reads two inodes. The tail and `Restored` gain fields.
