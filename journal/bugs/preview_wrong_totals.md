# A list's totals of what stays were wrong

**Found by.** A tester (a model), with the script `preview_wrong_totals`.

**How it showed.** An `audit` token was told of 1 named artifact where there were 30. A list of over 10,000 named records as
left that it had erased.

**Cause.** The total of named artifacts was guessed from lists that this role does not get. Each call of a long list knew
only its own targets.

**Fix.** The node counts named artifacts for the whole call. A list of several calls says "at most" in its preview, and asks
again after the erasure.

**Test.** The last two tests of `tests/cli/test_totals.py`.

**Cost.** Nothing that was measured.
