# The client sent a `Decimal` as text

**Found by** a tester (a model), with `client_sends_decimal_as_text.py`.

**How it showed.** With prices from a database driver in `meta`, `$gte: Decimal("50")` gave 9.99 and missed 120.00, and
`$gte: 50` gave nothing.

**Cause.** msgspec turns a `Decimal` into a string.

**Fix.** It is sent as a number: whole if it is whole, so that a long order number keeps its digits.

**Test.** `test_a_decimal_is_a_number`.

**Cost.** Records that were written with one hold text, and must be written again. An id that is given as a `Decimal` is now
refused, as any number is.
