# An address with a remark was another person, with no warning

**Found by.** A tester (a model), with the script `display_name_forms`.

**How it showed.** `Ann Lee (ann@example.org)` and `Ann Lee <ann@example.org> (Sales)` outlived her erasure, and no preview
listed them.

**Cause.** An id was near an address only if it was one mailbox or a list.

**Fix.** Folding cannot change, since tombstones depend on it. So an id is now near every address that it holds. Quotes and
brackets round any id, and the `xn--` form of a domain, make no difference to nearness either. Tags of near forms are built
at each start, so stored records are covered.

**Test.** `test_an_id_is_near_the_address_that_it_holds` and the two after it in `tests/base/test_spellings.py`.

**Cost.** Nothing that was measured.
