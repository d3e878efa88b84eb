# The client sent NaN and infinity as null

**Found by** a tester (a model), with the script `client_sends_nan_as_null`.

**How it showed.** An infinite `meta` value was `stored` as null. `if_version=nan`, which is pandas' empty cell, wrote with
no condition. A float64 buffer was taken for twice as many float32.

**Cause.** The JSON encoder writes such numbers as null, and a buffer was taken as bytes.

**Fix.** The one walk over a request that refuses bytes refuses these too.

**Test.** `test_a_number_that_would_become_null_is_refused` and the test after it.

**Cost.** A program that gave NaN for a missing value must give `None`.
