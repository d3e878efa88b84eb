"""etcd restored from an old backup: no tombstone is dropped."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import insist
from efface.cluster.control import commands as c
from efface.cluster.control.store import Tip
from tests.simulation.clients import Clients
from tests.simulation.schedule import simulate
from tests.simulation.world import Shape


@pytest.mark.parametrize("forked", [False, True], ids=["behind", "written over"])
def test_tombstones_that_the_store_has_lost_are_appended_again(forked):
    async def script(clients: Clients) -> None:
        world, entries = clients.world, clients.world.etcd.entries

        async def write(name: str) -> str:
            records = s.WriteRecords([s.Record(name, [name], [s.Chunk("text")])])
            return (await insist(lambda: world.ask("write_records", "t", records))).results[0].status

        await write("kept")
        await asyncio.sleep(2)
        backup = entries.tip
        await world.ask("erase", "t", s.Erase([s.Target(subject="ada")]))
        await asyncio.sleep(3)

        del entries.raw[backup.position :]
        entries.tip = backup
        if forked:
            raw = c.encode(c.Entry(c.FORMAT, backup.position + 1, backup.link, 0, 0, [c.SettleControl(0)]))
            assert entries.swap(backup, raw, c.link_of(raw)) == Tip(backup.position + 1, c.link_of(raw))
        await insist(lambda: world.ask("erase", "t", s.Erase([s.Target(subject="ben")])))
        await asyncio.sleep(30)

        tenant = world.digests.tenant("t")
        logged = [command for raw in entries.raw for command in c.decode(raw).commands if isinstance(command, c.Erase)]
        assert {world.digests.of(tenant, "subject", name) for name in ("ada", "ben")} == {e.digests for e in logged}
        assert [await write(name) for name in ("ada", "ben", "new")] == ["erased", "erased", "stored"]
        for node in world.machines:
            assert (await world.ask("get_record", "t", id="kept", node=node)).id == "kept"
            assert (await world.ask("list_erasures", request=s.ErasureQuery(state="complete"), node=node)).total == 2

    assert simulate(1, script, Shape(shards=1)).failure is None
