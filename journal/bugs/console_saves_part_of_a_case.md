# The console saved part of a case, or another case

**Found by** a tester (a model), in a browser.

**How it showed.** After "Follow the purge" it said "Saved all 2 certificates of this case", of three. With another
reference typed but not applied, it saved the earlier case. A case of one was "all 1 certificate".

**Cause.** The download took the list's tenant along, and neither the button nor the message said what was saved.

**Fix.** It saves the case from every tenant that the token reaches, and names the reference and the scope. A second
button keeps the download for one tenant, since two tenants may use one case number.

**Test.** The first two of tests/console/test_cases.py.

**Cost.** Nothing.
