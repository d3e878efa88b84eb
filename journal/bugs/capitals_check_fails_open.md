# The check of capitals passed when a replica was silent

**Found by.** A tester (a model), with the script `capitals_check_fails_open`.

**How it showed.** Just after one of five nodes was killed, an erasure of `YILDIZ@` took `yildiz@` and left `yıldız@`.

**Cause.** The fix of [dotless_i_is_two_people](dotless_i_is_two_people.md) took no answer for no, so that hiding would come
first. That hid the wrong person.

**Fix.** No answer is a 503, and the client asks again. Lower case needs no answer.

**Test.** `test_capitals_that_may_be_of_an_address_with_a_dotless_i_are_not_erased_as_another` in
`tests/simulation/erasure/test_spellings.py`.

**Cost.** While a tenant has a lost shard, an address with a capital `I` must be given in lower case.
