# One cut link stopped a spread tenant's artifacts

**Found by** a tester (a model), with `one_link_stops_spread_tenants`.

**How it showed.** With the link between two of its primaries cut, a tenant could store no artifact and add no subject, and
no summary was rebuilt.

**Cause.** `ask_primary` only dialled directly, and health judges nodes, so no primary moved.

**Fix.** `base/net/detours.py`. A call that fails or is a second late casts doubt on its link. If a knock then fails, and one
through a third node succeeds, later calls go that way until a direct knock succeeds. The failed call is never sent again,
since it may still act in its term. Only kinds that any node may call are relayed, so no node speaks in another's name.

Moving a primary was the other option. With several cuts there may be no placement that works, and it would not help a
serving process that cannot reach a primary.

**Test.** `tests/simulation/availability/test_cut_links.py`.

**Cost.** A relayed call takes two hops. A dead primary gets a few knocks every 2 s from each process that calls it.
