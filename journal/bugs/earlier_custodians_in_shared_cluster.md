# A test's custodian made a later test's cluster warn

Found by CI.

**How it showed.** `test_through_a_proxy_no_id_is_logged_and_its_loss_shows` waited in vain for the console to say "Healthy". The page rightly said that a custodian held up erasures.

**Cause.** A worker's tests share one cluster. Tests of outside stores left their custodians in it, with no purger and with erasures still owed. The warning comes after a minute, so the failure went by which files a worker was given.

**Fix.** Every test that uses the shared cluster starts with no custodian (`no_earlier_custodians` in `tests/conftest.py`). That replaces a fixture which did so only for caches, in one folder. No assertion has changed.

**Test.** The console's tests, run on one worker after those of the outside stores.

**Cost.** One call before each such test.
