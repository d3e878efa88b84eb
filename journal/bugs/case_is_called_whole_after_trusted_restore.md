# A case was called whole though a restore had forgotten one of its erasures

**Found by** a tester (a model), with the script `case_is_called_whole_after_trusted_restore`.

**How it showed.** After a restore from copies, the case's new file verified as all erasures of its reference, while one of its people was served.

**Cause.** Only certificates that completed later listed the restore.

**Fix.** The signed list has `restored_on_trust`, and `efface verify` then says that it does not prove the case whole.

**Test.** `test_a_copy_of_the_bundle_needs_the_operators_word_and_certificates_say_so`.

**Cost.** No case of such a cluster counts as whole again, since nothing shows that its reference was unused before.
