"""`snapshot move --abandon` gives up snapshots that can be read, where no plain move could take them along."""

from unittest.mock import patch

from efface.api import schemas as s
from efface.bundle import succession
from efface.bundle.stores.objects import ArchiveError
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.archive import SlowStore
from tests.simulation.archive_faults import impaired, move_to
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


@known_bug("abandon_destroys_sound_snapshots")
@simulated()
async def test_the_snapshots_outlast_the_abandoning_of_a_bundle_that_only_takes_no_writes(shop):
    await shop.store(record("a", "text"))
    taken, old = await shop.snapshot(), shop.bundle.place
    n1, n2, n3 = shop.world.machines.values()
    with impaired(n1, old), impaired(n2, old), impaired(n3, old):
        await move_to(shop.world, s.Places(None, "/new", abandon=True))
    assert shop.world.etcd.state.snapshots.is_ready(taken)


@known_bug("abandon_destroys_sound_snapshots")
@simulated()
async def test_the_snapshots_outlast_a_new_bundle_that_is_lost_in_the_middle_of_the_switch(shop):
    await shop.store(record("a", "text"))
    taken = await shop.snapshot()
    shop.world.stores["/second"] = second = SlowStore("/second", shop.world.random)

    async def die(*_):
        second.trouble = 1.0
        raise ArchiveError("/second is destroyed")

    with patch.object(succession, "finish_move", die):
        await shop.ask("move_snapshots", s.Places(None, "/second"))
        await reach("the old bundle to be marked", lambda: second.trouble == 1.0)
    need((await move_to(shop.world, s.Places(None, "/third", abandon=True))).state == "done", "a move")
    assert shop.world.etcd.state.snapshots.is_ready(taken)
