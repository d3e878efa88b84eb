# An address beside an escape or a sign was not listed

**Found by.** A tester (a model), with the script `mention_beside_escape_missed`.

**How it showed.** The preview and `remains` missed an address after `\u201c`, `=3D`, a colour code or a zero-width space,
or before a footnote's `¹`.

**Cause.** Five escapes were listed by name. Text was normalised before it was cut, which joined signs to the address.

**Fix.** Every backslash escape is read, and so are colour codes and quoted-printable. The text is read once more with a
space for each sign that normalising would drop or join.

**Test.** `tests/base/test_mentions.py`.

**Cost.** A text with an `@` is read in up to five ways, where it was two. Readings that are equal are parsed once, so plain
text still takes one.
