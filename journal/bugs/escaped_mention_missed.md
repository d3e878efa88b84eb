# An address in escaped brackets was not listed

**Found by.** A tester (a model), with the script `escaped_mention_missed`.

**How it showed.** `\u003cada@example.com\u003e`, as some JSON writers give it, was no mention.

**Cause.** The escape was read as part of the address.

**Fix.** Escaped brackets, quotes and ampersands part words.

**Test.** `tests/base/test_mentions.py`.

**Cost.** Nothing that was measured.
