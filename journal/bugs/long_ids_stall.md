# A write of long ids stopped every search (partly fixed)

**Found by.** A tester (a model), with the script `long_ids_stall`.

**How it showed.** One write of 100 records with 1,000 long ids each held a serving process for minutes, and then the next
node's.

**Cause.** The search for addresses in an id began again at each character, so it was quadratic. A step also takes 128
records, however many ids they have.

**Fix.** A run of characters that begins no address is passed over whole, which finds the same addresses. The script now
holds. The step is still not bounded by its ids, so the test in `tests/known_bugs` stays.

**Test.** `test_a_long_run_with_no_address_is_read_once` in `tests/base/test_spellings.py`.

**Cost.** Nothing that was measured.
