# An import wiped the fields that a change feed had left out

**Found by.** A model that listed what an import must not do, with no script.

**How it showed.** A row with only the changed fields removed the stored `meta`, the phrases and the rest of the text. A
feed's placeholder for an unchanged value was stored as the text.

**Cause.** Every row was sent as a whole record.

**Fix.** A row is sent as a patch with `upsert`, unless `--replace` is given. The parts of a text are stored as one and
cannot be patched, so a row that would lose some is bad. See [Input with two readings](../two-readings.md).

**Test.** `tests/cli/test_change_feeds.py`.

**Cost.** A full export that leaves out its empty fields needs `--replace`. A row with a part of a text costs two dry
runs for its batch, and a read if its record is stored.
