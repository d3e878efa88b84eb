# Rows were refused for an erased person whom they did not name

**Found by.** A tester (a model), with the script `import_blames_rows_for_erased_person`.

**How it showed.** One row named an erased person. The ticket's later edit and deletion were refused too, with the
advice to `--merge`.

**Cause.** That of [import_readds_dropped_person](import_readds_dropped_person.md).

**Fix.** That of [import_readds_dropped_person](import_readds_dropped_person.md).

**Test.** `test_a_row_is_not_blamed_for_an_erased_person_in_another` in `tests/cli/test_events.py`.

**Cost.** As there.
