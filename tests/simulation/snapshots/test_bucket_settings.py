"""A cluster whose bucket has a setting that keeps what must go, or loses what must stay."""

import asyncio
from unittest.mock import AsyncMock, patch

from efface.api import schemas as s
from efface.bundle.stores.objects import Unfit
from efface.snapshots import heartbeats
from tests.simulation.archive import SlowStore, places_of
from tests.simulation.archive_faults import move_to
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


async def move_to_buckets(shop) -> list[SlowStore]:
    await move_to(shop.world, s.Places("s3://efface/snapshots", "s3://efface/bundle"))
    return [shop.world.stores[place] for place in places_of(shop.world)]


async def warns_of(shop, text: str) -> bool:
    async def is_shown() -> bool:
        return text in " ".join((await shop.once("cluster")).warnings)

    return bool(await within(60, is_shown))


@simulated()
async def test_with_no_snapshots_no_erasure_completes_while_the_bundle_keeps_old_versions(shop):
    _, bundle = await move_to_buckets(shop)
    await shop.store(record("a", "text", who="ada"))
    with patch.object(bundle, "require_no_history", AsyncMock(side_effect=Unfit("it keeps old versions"))):
        erasure = await shop.erase("ada")
        assert (await shop.status_after(20, erasure)).state != "complete"
        assert await warns_of(shop, "it keeps old versions")
    await shop.certificate(erasure)


@simulated()
async def test_a_place_whose_objects_expire_is_given_no_snapshots(shop):
    shop.world.stores["/new"] = SlowStore("/new", shop.world.random)
    with patch.object(SlowStore, "require_no_expiry", AsyncMock(side_effect=Unfit("it has a lifecycle rule"))):
        assert "lifecycle" in (await move_to(shop.world, s.Places("/new"))).detail
        await shop.ask("create_snapshot")
        assert await warns_of(shop, "the last snapshot failed: it has a lifecycle rule")
        await shop.store(record("a", "text", who="ada"))
        await shop.certificate(await shop.erase("ada"))


@simulated()
async def test_a_rule_that_is_added_later_is_shown_and_what_it_has_deleted_is_replaced(shop):
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await shop.snapshot()
    content, bundle = await move_to_buckets(shop)
    with patch.object(content, "require_no_expiry", AsyncMock(side_effect=Unfit("it has a lifecycle rule"))):
        assert await warns_of(shop, "it has a lifecycle rule")
    rewritten = "tail", "head", "bundle-position", heartbeats.name_of(shop.world.config.cluster_id)
    for store in content, bundle:
        await store.delete([name for name in store.objects if not name.startswith(rewritten)])
    assert ("snapshots", "verified") in await shop.outcomes(await shop.erase("ada"))
    taken = await shop.snapshot()
    assert shop.world.etcd.state.snapshots.by_id[taken].is_whole


@simulated()
async def test_with_no_snapshots_a_bundle_that_keeps_old_versions_is_left_only_as_abandoned(shop):
    _, bundle = await move_to_buckets(shop)
    await shop.store(record("a", "text", who="ada"))
    with patch.object(bundle, "require_no_history", AsyncMock(side_effect=Unfit("it keeps old versions"))):
        erasure = await shop.erase("ada")
        assert "--abandon" in (await move_to(shop.world, s.Places(None, "/new"))).detail
        assert (await move_to(shop.world, s.Places(None, "/new", abandon=True))).state == "done"
        assert ("snapshots", "abandoned") in await shop.outcomes(erasure)


@simulated()
async def test_one_node_keeps_the_reserve(shop):
    with patch.object(shop.bundle, "keep_reserve", AsyncMock()) as keep_reserve:
        await asyncio.sleep(100)
    assert 3 <= keep_reserve.call_count <= 5
