"""Records with index frames: their copy to a new replica, and their repair."""

import asyncio
from functools import partial
from unittest import mock

from efface.base.tasks import insist
from efface.engine.slice import Slice
from efface.engine.storage import index_frames
from tests.simulation.clients import Clients
from tests.simulation.faults import Faults
from tests.simulation.scenarios import TENANT, scenario, write


@scenario(nodes=2, shrunk=("SEGMENT_BYTES",))
async def test_a_copy_in_parcels_outlasts_erasures_writes_and_a_power_cut(clients: Clients) -> None:
    world, index_frames.LEAST_DIM = clients.world, 1
    records = [await write(clients) for _ in range(60)]
    member = world.member(3)
    await insist(partial(clients.read, "add_node", request=world.new_node(member)))
    with mock.patch.object(Slice, "admit_parcel", autospec=True, side_effect=Slice.admit_parcel) as admitted:
        (joiner := world.add_machine(member)).start()
        while admitted.call_count < 2:
            await asyncio.sleep(0.001)
        erasing = [world.spawn(insist(partial(clients.erase, name))) for name in (records[0], records[20], records[58])]
        while admitted.call_count < 5:
            await asyncio.sleep(0.001)
        async with Faults(clients).down(joiner):
            await insist(partial(clients.write, [clients.draft(records[1], [clients.history.word("u", TENANT)])]))
        await asyncio.wait(erasing)
        await world.until(lambda: joiner.name not in world.etcd.state.shards[0].trusted, 60)
    assert admitted.call_count > 10


@scenario(audit_pause_s=1.0)
async def test_content_that_rots_behind_a_sound_index_frame_is_repaired(clients: Clients) -> None:
    """An ordinary start would not open it, and would find nothing to repair."""
    world, index_frames.LEAST_DIM = clients.world, 1
    for _ in range(5):
        await write(clients)
    await asyncio.sleep(2)
    machine, shard = world.machines["n2"], world.etcd.state.shards[0]
    [path], epoch = [path for path in machine.disk.paths() if path.endswith(".seg")], shard.epoch
    machine.has_rotted = True
    machine.disk.flip_bit(path, at := machine.disk.size(path) - 10)
    rotten = machine.disk.read(path, at - 20, 30)
    await world.until(lambda: world.etcd.state.shards[0].epoch == epoch, 60)
    await world.until(lambda: machine.disk.holds(rotten) or "n2" not in world.etcd.state.shards[0].trusted, 120)
