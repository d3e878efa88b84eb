# A person was taken for part of a display name

**Found by.** A tester (a model), with the script `import_swallowed_person`.

**How it showed.** `cust-881|Ann Lee <ann@example.org>` was stored as Ann alone, although `|` was given as the separator.

**Cause.** `ids.split` returned any value whole that could be read as one address, and a display name may hold almost
anything.

**Fix.** A given separator always parts, outside quotes. `bob, Ann <a@x.org>` cannot be told from `Lee, Ann <a@x.org>`, so
with a comma as the separator both are bad rows. With no separator, and in a list to erase, only a comma after letters
passes as part of a name.

**Test.** `test_people_are_parted_outside_display_names_or_the_row_is_bad` in `tests/cli/test_tickets.py`. It replaces a
test that expected `Lee, Ann <a@x.org>` whole with a comma as the separator.

**Cost.** Unquoted names of the form `Lee, Ann` need quotes when a comma is the separator.
