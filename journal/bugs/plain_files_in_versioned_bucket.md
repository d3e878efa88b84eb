# A bucket kept erased text of inherited plain files, under `verified`

**Found by** a tester (a model), on real nodes with MinIO.

**How it showed.** A plain cluster was restored with `encrypt=true`, and versioning was turned on for its snapshots' bucket,
as the manual allowed. Each erasure zeroed an inherited file, the bucket kept the old version, and the certificate said
`verified`.

**Cause.** The checks for old versions, for strays and for foreign files went by the setting, and not by what the place may
hold.

**Fix.** The state notes that the cluster was restored from one that did not encrypt. All those checks now ask
`Site.holds_plain`.

Asking each file was the other option. But a plain file that retention deletes leaves a version too, and no file to ask. So
the note stays for good.

**Test.** `tests/simulation/erasure/test_inherited_plain_files.py`.

**Cost.** Such a cluster can never use versioning for its snapshots. For one that was restored from a release whose log did not
hold `encrypt`, [the pass at the upgrade](../upgrade-pass.md) finds out.
