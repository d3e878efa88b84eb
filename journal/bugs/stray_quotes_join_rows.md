# Two stray quotes joined rows whose ids differ in shape

**Found by.** A tester (a model), with the script `stray_quotes_join_rows`.

**How it showed.** Row `1001` opened a quote, and row `WEB-7` ended with an inch mark. Ada's text was stored in the
first, and served after her certificate.

**Cause.** The reader guessed from the shape of ids whether a quoted line is a row. Three earlier fixes had each moved
that guess.

**Fix.** A quoted line with enough separators stops the whole file before anything is stored, until `--quotes` says
which reading is meant. See [Input with two readings](../two-readings.md).

**Test.** `tests/cli/test_stray_quotes.py`. It has the earlier cases of stray quotes, which expected a bad row, and
valid texts that were taken without the option.

**Cost.** A valid file needs `--quotes csv` if a line of a text has as many separators as a row, and is more than plain
words.
