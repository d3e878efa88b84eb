"""What a node's folders hold of a person: an old `shards` folder is never believed, and no slot names her."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt, insist
from efface.erasure.custodian import NodeCustodian
from tests.simulation import inspection
from tests.simulation.clients import Clients
from tests.simulation.engine_faults import put_back, shards_of
from tests.simulation.sabotage import KEPT, SECRET, erase, record, run, state_of
from tests.simulation.scenarios import delay, is_a
from tests.simulation.settling import unwhole
from tests.simulation.world import Shape, World


async def complete(world: World, subject: str) -> None:
    erasure = await erase(world, s.Target(subject=subject))
    while await state_of(world, erasure) != "complete":
        await asyncio.sleep(0.2)


@pytest.mark.parametrize("folder", ["old", "missing"])
@pytest.mark.parametrize("node", ["n1", "n2", "n3"])
def test_a_shards_folder_that_alone_is_old_neither_serves_nor_signs(node, folder):
    async def script(clients: Clients) -> None:
        world, machine = clients.world, clients.world.machines[node]
        await world.ask("write_records", "t", s.WriteRecords([record("ticket", SECRET)]))
        old = shards_of(machine) if folder == "old" else {}
        later = [s.Record("ticket", ["ada"], [s.Chunk(SECRET)]), record("kept", KEPT)]
        await world.ask("write_records", "t", s.WriteRecords(later))
        await complete(world, "ada")
        await asyncio.sleep(1)
        for each in world.machines.values():
            each.kill(power=each is machine)
        put_back(machine, old)
        delay(clients, 1.5, lambda _, __, call: is_a(call, "Fingerprints"))
        for each in world.machines.values():
            each.start()
        answers, until_s = 0, world.loop.now_s + 15
        while world.loop.now_s < until_s:
            if found := await attempt(world.ask("search", "t", s.Search(text=f"{SECRET} {KEPT}"), node=node)):
                assert [hit.text for hit in found.hits] == [KEPT]
                answers += 1
            await asyncio.sleep(0.05)
        await world.until(lambda: unwhole(world), 30)
        await complete(world, "somebody")
        assert answers and inspection.remains(machine, [SECRET]) is None

    run(script, Shape(shards=1, audit_pause_s=3600))


def test_a_power_cut_does_not_make_the_folder_look_old():
    async def script(clients: Clients) -> None:
        world = clients.world
        await world.ask("write_records", "t", s.WriteRecords([record("kept", KEPT)]))
        for _ in range(12):
            await asyncio.sleep(1 + world.random.random())
            world.machines["n2"].kill(power=True)
            world.machines["n2"].start()
            await world.until(lambda: unwhole(world), 30)
        assert not [note for note in world.notes if "older than" in note]

    run(script, Shape(shards=1, disk_s=0.1))


def test_no_segment_pairs_a_person_with_a_record_and_a_stub_forgets_her_once_she_is_erased():
    async def script(clients: Clients) -> None:
        world, tenant = clients.world, clients.world.digests.tenant("t")
        ada, ticket = world.digests.of(tenant, "subject", "ada"), world.digests.of(tenant, "record", "ticket")
        await world.ask("write_records", "t", s.WriteRecords([s.Record("ticket", ["ada", "bob"], [s.Chunk(SECRET)])]))

        def stored() -> set[bytes]:
            for machine in world.machines.values():
                assert not machine.disk.holds(ada) and not machine.disk.holds(ticket)
            return {inspection.items_on(each, 0, tenant)[ticket].head.subjects for each in world.machines.values()}

        due, NodeCustodian._due = NodeCustodian._due, lambda self: self._env.node != "n3" and due(self)
        erasure = await erase(world, s.Target(subject="ada"))
        await asyncio.sleep(130)
        assert await state_of(world, erasure) != "complete" and stored() == {ada}
        NodeCustodian._due = due
        await asyncio.sleep(130)
        assert await state_of(world, erasure) == "complete" and stored() == {b""}
        repeat = await world.ask("erase", "t", s.Erase([s.Target(subject="ada"), s.Target(subject="nobody")]))
        assert [each.found for each in repeat.erasures] == [True, False]
        again = s.WriteRecords([s.Record("ticket", ["bob"], [s.Chunk(KEPT)])])
        assert (await insist(lambda: world.ask("write_records", "t", again))).results[0].status == "erased"

    run(script, Shape(shards=1, audit_pause_s=3600))
