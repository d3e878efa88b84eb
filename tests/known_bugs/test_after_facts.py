"""What the facts in the bundle leave open."""

import asyncio

from efface.api import schemas as s
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.archive_faults import move_to
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.test_facts import is_named, sheets_of


@known_bug("move_leaves_sheets")
@simulated()
async def test_no_put_that_its_sender_has_given_up_stays_in_the_bucket_that_the_bundle_has_left(shop):
    need((await move_to(shop.world, s.Places(None, "s3://old"))).state == "done", "the first move")
    await shop.store(record("a", "text", who="ada"))
    held_up = sheets_of(shop)
    need((await move_to(shop.world, s.Places(None, "s3://new"))).state == "done", "the second move")
    shop.world.stores["s3://old"].objects.update(held_up)
    await shop.certificate(await shop.erase("ada"))
    await asyncio.sleep(120)
    assert not is_named(shop, "ada")
