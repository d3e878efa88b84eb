# A request was complete with `near` 0, while she was served under another spelling or address

**Found by** testers (models), in five ways with no fault.

**How it showed.** Her number was an alias with no-break spaces or as `(+44) 20`. A second account's alias had a `+tag`, an `xn--` domain or `(0)`.
Her alias' owner was spelled `4417.0`, and her records had `4417`. A mail was filed under her other address. Each stayed, and nothing counted it.

**Cause.** An alias was one digest of one spelling. Nothing led from it to other spellings, or from a match to her other ids.

**Fix.** A hidden record also holds the digests of its aliases' near forms, and theirs as subjects ([aliases](../aliases.md)). A number in any layout
matches by its digits. After the match, a request asks what a preview of each match would ask, and for those who share one of her aliases. All of these are only counted.

**Tests.** In `test_request_matches.py`: `test_an_international_number_goes_by_its_digits_in_any_layout`, `test_the_owner_of_an_alias_that_is_spelled_almost_alike_is_near`,
`test_an_id_that_is_spelled_almost_like_the_owner_of_the_alias_is_near`, `test_whoever_is_filed_under_her_other_alias_or_shares_it_is_near_and_stays`.

**Cost.** An address takes 48 bytes in place of 16, and a number about 150. In a tenant with aliases a request makes two more calls, and a preview one.
Aliases that 0.4.0 has stored lack the new digests until they are sent again.

**The first fix made a stranger near.** A tester (a model) gave her the alias +44 20 7946 0958, and `--include-near` erased the subject +1 207 946 0958.
Subjects were compared with her aliases by the key that finds mentions, which has no country code. Now a number's near forms must meet too. Their digests lie among her `ids`,
so they are logged with her erasure, and a number takes about 50 bytes more. A hold on her still takes an id that is the bare key, which errs towards keeping.
The test is `test_a_number_is_near_her_alias_only_if_no_country_code_differs`.
