# A link's escapes were read only in upper case

**Found by** a tester (a model), with `lower_case_escapes_unread.py`.

**How it showed.** `Müller` did not find `M%c3%bcller`.

**Cause.** The pattern had only upper-case digits.

**Fix.** It takes both, in a link and in mail's escapes of several bytes.

**Test.** `test_an_escape_is_read_in_either_letter_case`

**Cost.** None.
