"""A node whose disk was swapped under release b758bfc rotates its key after the upgrade, and no other does."""

import asyncio
import contextlib
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.cluster.control import commands as c
from efface.cluster.control.log import Log
from tests.simulation import inspection
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.test_bystanders import restart
from tests.simulation.words import make_word


def first_release():
    def with_no_stray_key(*arguments):
        entry = c.decode(next_entry(*arguments))
        commands = [replace(one, stray_key=False) if isinstance(one, c.Restarted) else one for one in entry.commands]
        return c.encode(replace(entry, commands=commands, format=1))

    next_entry = Log.next_entry
    return patch.object(Log, "next_entry", with_no_stray_key)


@pytest.mark.parametrize("names", [["n1"], ["n1", "n3"]], ids=["one", "two"])
def test_disks_that_were_swapped_under_the_first_release_cannot_be_read_soon_after_the_upgrade(names):
    @simulated()
    async def script(shop):
        machines, nodes, taken_out = shop.world.machines, shop.world.etcd.state.nodes, {}
        await shop.store(record("r", word := make_word("c", 1), who="ada"), record("kept", "text"))
        for machine in map(machines.get, names):
            machine.kill()
            taken_out[machine] = machine.disk
            machine.swap_disk()
            machine.start()
            await reach("the new disk to be noted", lambda machine=machine: machine.disk_is_current)
            await shop.settle()
        until_the_upgrade.close()
        await restart(shop)
        assert await within(300, lambda: all(shop.world.etcd.state.nodes[name].incarnation == 2 for name in names))
        await shop.certificate(await shop.erase("ada"))
        for machine, disk in taken_out.items():
            others = [other for other in machines.values() if other is not machine]
            assert not inspection.remains_on([disk], machine, [word], others)

        await restart(shop)
        await asyncio.sleep(60)
        assert {name: nodes[name].incarnation for name in machines} == {name: 1 + (name in names) for name in machines}
        assert await shop.has_text("kept", "text")

    with contextlib.ExitStack() as until_the_upgrade:
        until_the_upgrade.enter_context(first_release())
        script()
