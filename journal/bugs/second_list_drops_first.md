# A second `--list` dropped the first

**Found by.** A tester (a model), with the script `second_list_drops_first`.

**How it showed.** `erase --list a.csv --list b.csv` read only `b.csv`, and said that every copy was gone. `verify` with two
`--subject` confirmed only the last.

**Cause.** click keeps the last value of an option.

**Fix.** The entry point parses each command's arguments once beforehand, and refuses any option that takes one value and is
given twice. No command can leave that out.

**Test.** `test_an_option_that_takes_one_value_is_refused_twice` in `tests/cli/test_commands.py`.

**Cost.** A script that overrides an option by repeating it now gets exit 2.
