# The capitals of an address with a dotless i were another person

**Found by.** A tester (a model), with the script `dotless_i_is_two_people`.

**How it showed.** `YILDIZ@EXAMPLE.COM` was erased, the erasure found nothing, and the record of `yıldız@example.com`
stayed.

**Cause.** `I` is folded to `i`. The preview did list the other spelling as near, but a program's `erase` reads no preview.

**Fix.** Folding cannot change, and `yildiz@` may be somebody else, so the erasure cannot take both. It now asks the shards
whether any reading with a dotless i has records, and is refused if one has and is no target. Lower case is never in doubt.

**Test.** `test_capitals_that_may_be_of_an_address_with_a_dotless_i_are_not_erased_as_another` in
`tests/simulation/erasure/test_spellings.py`.

**Cost.** An erasure of an address with a capital `I` waits for one more call to each shard.

A tester (a model) measured 3 to 8 s for an erasure of 10,000 addresses in capitals, against 0.3 to 0.5 s. See also
[capitals_check_fails_open](capitals_check_fails_open.md).
