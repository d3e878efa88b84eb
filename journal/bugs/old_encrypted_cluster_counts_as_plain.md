# An encrypted cluster of an earlier release was restored as one with plain snapshots

Found by a model that read the code, with no script.

**How it showed.** After a restore from the stored sample of e2178d0, the state said that plain files were inherited. A foreign file
or versioning in the snapshots' place then holds up erasures.

**Cause.** Those releases did not log `encrypt`, and the restore assumed the worst.

**Fix.** If the log does not say, the restore reads the key files. If there is a file and all are sealed, it logs `encrypt` for the
lost cluster first. A cluster that an earlier release had restored before still counts as plain.

**Tests.** `test_versioning_holds_up_no_erasure_among_the_sealed_snapshots_of_an_earlier_release` and
`test_an_encrypted_cluster_whose_log_does_not_say_so_leaves_no_plain_files`.
