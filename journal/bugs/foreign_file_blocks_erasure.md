# A file browser's file held up erasures for ever

Found by a tester (a model), with the script `foreign_file_blocks_erasure`. The earlier release has it too.

**How it showed.** With a `.DS_Store` in a slice's folder of the snapshots, the erasure of that tenant never completed. With
`encrypt=false`, nor did that of a person. Nothing said which file was in the way.

**Cause.** The purge leaves files that efface did not write, and the verifier counted them.

**Fix.** The verifier counts only efface's own files. A copy of an encrypted file has no key once the purge is done. Among
plain files a foreign one may be a copy of the text, so it still stops the receipt, now with a problem that names its folder.
The three names that file browsers leave are exempt. Ignoring all foreign files was rejected: it could certify a copy as gone.

**Tests.** `test_a_foreign_file_that_can_hold_no_text_is_no_leftover`,
`test_a_foreign_file_among_plain_ones_holds_up_verification_and_its_folder_is_named`.

**Cost.** With `encrypt=false`, the operator must remove any other foreign file from a slice's folder.
