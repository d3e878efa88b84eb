# An ordinary case number stopped an erasure

Found by a tester (a model).

**How it showed.** `CASE-2027-0001` was refused for the customers `2027`, `0001`, `20271` and `20-27`, and a reference with a time for over twenty
numbers. A list of a few thousand numbered customers nearly always has one of them, so nobody on it was hidden. The client also raised
`HasNearIds` for `12-34567` beside `123-4567`, and for `001-01-1234` beside `011-11-1234`.

**Cause.** The digits of a reference were joined across its punctuation, and any run between two edges counted. Every id with seven digits and
punctuation was read as a phone number, and a leading `00` or `011` as the prefix for calling abroad, whatever followed.

**Fix.** A number of under seven digits must keep its groups, and does not count in a call of over ten targets. One of up to four digits must
also stand apart from other numbers. A number with one hyphen keeps it in its whole form, and a prefix counts only before a number of a possible length.

**Options.** Never looking for short numbers would let `customer 8052` into the certificate of that very customer. So `DSAR 4417` is still refused
when `4417` is one of a few targets.

**A leak that the fix made.** `DSR-2027-8052` then passed for the customer `8052`, and so did any id of six digits in a call of eleven targets.
The fixed limits gave way to the odds: a number counts if the targets are at most a hundredth of the numbers of its length, or if a word such as
`customer` stands before it. Only years, dates, times and serial numbers under 100 are still excused inside a series.

**What it costs.** At most about one call in a hundred for each number in its reference is refused by chance, if the tenant numbers its people with that many
digits, and must be sent again with another reference. In a longer list an unlabelled short number passes, and tells a reader little, since chance
explains it. An international phone number as a subject has two more tags.

**Tests.** `tests/base/test_near.py`.
