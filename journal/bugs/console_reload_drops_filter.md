# A reload dropped the filter with no word

**Found by** a tester (a model), in a browser.

**How it showed.** While a batch was followed, the progress went on to count all erasures.

**Cause.** The filter was only in memory, since a person's id may be typed into it.

**Fix.** A batch's tenant and reference, which the cluster has accepted, are kept in the tab's storage until sign-out. A
typed filter still is not, and the page says that the reload cleared it.

**Test.** The last two of tests/console/test_cases.py.

**Cost.** Nothing.
