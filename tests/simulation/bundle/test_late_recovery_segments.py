"""A recovery segment lands in a bucket that the bundle has left."""

import asyncio

import pytest

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation.archive_faults import move_to
from tests.simulation.bundle.test_recovery_records import is_named, recovery_segments_of
from tests.simulation.plain import record
from tests.simulation.scripted import simulated, within


@simulated()
async def test_no_put_that_its_sender_has_given_up_stays_in_the_bucket_that_the_bundle_has_left(shop):
    need((await move_to(shop.world, s.Places(None, "s3://old"))).state == "done", "the first move")
    await shop.store(record("a", "text", who="ada"))
    held_up = recovery_segments_of(shop)
    need((await move_to(shop.world, s.Places(None, "s3://new"))).state == "done", "the second move")
    shop.world.stores["s3://old"].objects.update(held_up)
    await shop.certificate(await shop.erase("ada"))
    await asyncio.sleep(120)
    assert not is_named(shop, "ada")


@pytest.mark.parametrize("name", ["s3://old", "s3://alias"])
@simulated()
async def test_no_recovery_segment_is_deleted_from_a_bucket_that_the_bundle_has_come_back_to(shop, name):
    await move_to(shop.world, s.Places(None, "s3://old"))
    await shop.store(record("a", "text", who="ada"))
    shop.world.stores[name] = shop.world.stores["s3://old"]
    for place in "s3://new", name:
        assert not (await move_to(shop.world, s.Places(None, place))).detail
    assert not await within(30, lambda: not is_named(shop, "ada"))
