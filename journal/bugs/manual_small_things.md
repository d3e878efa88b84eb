# Five small things differed from the manual

**Found by.** A tester (a model), who followed the manual as typed.

**How it showed.** `erase --list --json` left out the line of a repeated id. `import --dry-run --json` lacked the four
counts. A wrong option of `settings`, `init`, `up` or `node` exited with 1. `Client.search(meta={})` searched everything. An
empty `EFFACE_TOKEN` was blamed on a missing file.

**Cause.** Each was a slip of its own.

**Fix.** Each now does what the manual says. `retry_jobs` also refuses one id in place of a list, which it had split into
letters.

**Test.** The end of `tests/cli/test_commands.py`, from `test_a_dry_run_prints_the_four_counts` on.
`tests/config/test_init.py` asserted the wrong exit code, and now asserts the documented one.

**Cost.** A program that passes `meta={}` for no filter must pass `None`.
