"""The leader's own mount of a place that is not in force hangs during a move, and the others can use that place."""

import pytest

from efface.api import schemas as s
from tests.simulation.archive import SlowStore
from tests.simulation.archive_faults import impaired
from tests.simulation.loop import current
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated
from tests.simulation.test_backups import known


@pytest.mark.parametrize("stage", ["frozen", "switching", "clearing"])
@pytest.mark.parametrize("setting", ["bundle_path", "snapshot_dir"])
@simulated(encrypt=False)
async def test_no_erasure_waits_for_a_leader_whose_mount_hangs_in_a_move(shop, setting, stage):
    world, leaders = shop.world, []
    await shop.store(record("a", "text", who="ada"), record("b", "text"))
    await shop.snapshot()
    old = (shop.bundle if setting == "bundle_path" else shop.archive).place
    new = world.stores["/new"] = SlowStore("/new", world.random)
    swap = new.swap

    async def note_leader(*arguments):
        leaders.extend(m for m in world.machines.values() if any(end.process is current() for end in m.ends.values()))
        return await swap(*arguments)

    new.swap = note_leader
    move = (await shop.ask("move_snapshots", s.Places(**{setting: "/new"}))).operation
    await reach("that stage", lambda: known(world).moves[move].stage == stage, 0.0001)
    with impaired(leaders[0], old if stage == "clearing" else "/new", hangs=True):
        status = await shop.status_after(90, await shop.erase("ada"))
        assert status.state == "complete" and not known(world).moving
