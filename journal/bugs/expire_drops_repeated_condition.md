# `expire` dropped one of two conditions on a key

**Found by.** A tester (a model), with the script `expire_drops_repeated_condition`.

**How it showed.** A filter named `closed_at` twice, once for each bound. The first was dropped, and recent tickets were
deleted with exit code 0.

**Cause.** The command decoded its JSON itself, and a decoder keeps the last of a repeated key. The API's own check
never saw both.

**Fix.** `decode_json` in `cli/options.py` refuses a repeated key, for `expire`, `export` and `search --meta`.

**Test.** `test_no_command_drops_a_repeated_condition` in `tests/cli/test_expiring.py`.

**Cost.** None.
