# A custodian of many tenants with long names got 500

**Found by** a tester (a model), with `custodian_of_many_tenants_500.py`.

**How it showed.** A custodian that listed 2,000 tenants with names of 500 bytes got 500.

**Cause.** The change is one command, so that it is made whole, and the sealed names passed the size of an entry.

**Fix.** Every change that a caller asks for goes through `Front.decide`, which now refuses one that no entry can hold with 413,
its size and the limit, before anything is stored. See [the list of proposers](../entry-sizes.md).

**Test.** `test_a_change_that_no_entry_can_hold_is_refused_with_its_size`

**Cost.** Such changes, and erasures, are encoded once more.
