# The snapshots' verifier raised a false alarm over an id that was used again

**Found by.** The random schedules.

**How it showed.** In one random schedule of about 3,500, verification found a row in the snapshots on a sound disk.

**Cause.** The verifier noted which artifacts were gone before the purge began. One was posted again meanwhile, so the purge
rightly left its rows.

**Fix.** The verifier asks again, and looks only for those that are still gone. Rows with an erased source are found as
before.

**Test.** `tests/simulation/lineage/test_reposted_artifacts.py`.

**Cost.** One more call for each tenant that has such artifacts.
