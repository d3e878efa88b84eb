"""A move leaves a copy of the snapshots that no certificate lists. With `encrypt=false`, its text can be seen."""

import asyncio

from efface.api import schemas as s
from efface.bundle.tail import TAIL
from efface.snapshots.bundle import HEAD
from tests.known_bugs.marks import known_bug, need
from tests.known_bugs.simulated import reach, simulated
from tests.simulation.archive import SlowStore
from tests.simulation.archive_faults import move
from tests.simulation.plain import record


def places_with(world, text):
    return [place for place, store in world.stores.items() if store.holds(text)]


@known_bug("lost_move_leaves_unlisted_copy")
@simulated(encrypt=False)
async def test_the_copy_of_a_move_that_was_lost_is_emptied_or_listed(shop):
    await shop.store(record("a", "text"), record("l", "canary", who="lin"))
    taken = await shop.snapshot()
    await asyncio.sleep(3)
    before = shop.bundle.objects[TAIL]
    await reach("a write of the log", lambda: shop.bundle.objects[TAIL] != before, 0.01)  # the next is 2 s away
    need(await move(shop.world), "a move")
    *_, new_bundle = shop.world.stores.values()
    await reach("the keys to be copied", lambda: HEAD in new_bundle.objects, 0.001)
    await shop.restore(taken)
    outcomes = await shop.outcomes(await shop.erase("lin"))
    assert ("snapshots", "abandoned") in outcomes or not places_with(shop.world, "canary")


@known_bug("encrypted_restore_moves_plain_files")
@simulated(encrypt=False)
async def test_a_failed_move_of_plain_files_by_an_encrypting_cluster_leaves_no_copy(shop):
    world, tenants = shop.world, [shop.other(f"shop{n}") for n in range(6)]
    for tenant in tenants:
        await tenant.store(record("a", "text"), record("l", "canary", who="lin"))
    taken = await shop.snapshot()
    shop.configure(encrypt=True)
    if not await shop.try_to_restore(taken):
        return
    await shop.settle()
    world.stores["/small"] = small = SlowStore("/small", world.random)
    small.changes_left = 4
    await shop.ask("move_snapshots", s.Places(snapshot_dir=small.place))
    await reach("the disk to fill", lambda: not small.changes_left, 0.001)
    await asyncio.sleep(1)
    small.changes_left = float("inf")
    outcomes = [await tenant.outcomes(await tenant.erase("lin")) for tenant in tenants]
    assert ("snapshots", "abandoned") in outcomes[0] or not places_with(world, "canary")
