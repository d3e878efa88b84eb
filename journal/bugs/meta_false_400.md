# 40 KB of `meta` was refused as over 64 KiB

**Found by.** A tester (a model), with the script `meta_false_400`.

**How it showed.** A list of 8,000 decimal numbers got 400.

**Cause.** The size was measured as MessagePack, in which each such number takes nine bytes.

**Fix.** A `meta` passes if it is within the limit as either JSON or MessagePack, so nothing that passed before is refused.

**Test.** `test_a_meta_within_the_limit_as_json_is_taken` in `tests/http/test_limits.py`.

**Cost.** Nothing that was measured.
