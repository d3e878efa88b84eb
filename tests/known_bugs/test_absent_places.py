"""Every node is up, and the bundle or the snapshots' place is away."""

import asyncio

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.bundle.test_replaced_clusters import LEASE_S, snapshots_away
from tests.simulation.bundling import bundle_away
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


@known_bug("absent_place_stops_cluster")
@simulated(bundle_lease_s=LEASE_S)
async def test_searches_go_on_though_the_bundle_is_away_for_longer_than_its_lease(shop):
    await shop.store(record("a", "text"))
    await shop.snapshot()
    with bundle_away(shop.world):
        need(await shop.found("text"), "a search within the lease")
        await asyncio.sleep(LEASE_S + 5)
        assert await within(20, lambda: shop.once("search", s.Search(text="text")))


@known_bug("absent_place_stops_cluster")
@simulated()
async def test_an_erasure_is_acknowledged_while_the_bundle_is_away(shop):
    await shop.store(record("a", "text", who="ada"))
    await shop.snapshot()
    with bundle_away(shop.world):
        assert await within(60, lambda: shop.try_to_erase("ada"))


@known_bug("absent_place_stops_cluster")
@simulated()
async def test_an_erasure_completes_while_the_snapshots_place_is_away(shop):
    await shop.store(record("a", "text", who="ada"))
    await shop.snapshot()
    erasure = await shop.erase("ada")
    with snapshots_away(shop):
        status = await shop.status_after(60, erasure)
    assert status.state == "complete", status.waiting_on
