# A certificate says that nothing was found after the tenant has left

**Found by:** a tester (a model), on real nodes. Open.

**Severity:** low to medium (false certificate; no leak). Group 2.5, with a trigger and cause that are not on the list
(`restore_certifies_nothing_found` needs a restore).

**Promise:** P42. N29 admits counts that are too low, not `found: false`; the acknowledgement had said `found: true`.

**Trigger:** Ann is erased, then her whole tenant, and all nodes are killed before the purge (a window of 0.5 s when
idle, and up to `purge_interval_s` in a burst).

**How it showed:** her erasure completes with `found: false` and `records: 0`, and `efface verify` prints "it found
nothing to remove".

**Likely cause:** `erasure/census.py` keeps counts only in memory, and counts again from the slice after a restart. But
`Replica._load_slice` destroys a gone tenant's files unread, so `reached` finds no slice and reports nothing, which is
taken for zero and not for unknown.

**Seen:** 2 of 2. The control (no kill): `found: true`, 5 records.

**Test:** `test_a_crash_after_a_tenants_erasure_does_not_certify_that_a_person_was_unknown` in
`tests/known_bugs/test_false_certificates.py`, expected to fail.
