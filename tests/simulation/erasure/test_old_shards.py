"""What a node's folders hold of a person: an old `shards` folder is never believed, and no slot names her."""

import asyncio
from contextlib import AsyncExitStack
from functools import partial
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt, insist
from efface.erasure.custodian import NodeCustodian
from efface.shard import upkeep
from efface.shard.replica import Replica
from tests.simulation import inspection
from tests.simulation.clients import Clients
from tests.simulation.earlier import without_recovery_records
from tests.simulation.engine_faults import put_back, shards_of
from tests.simulation.faults import Faults
from tests.simulation.sabotage import KEPT, SECRET, erase, record, run, state_of
from tests.simulation.scenarios import delay, is_a
from tests.simulation.scripted import waiting_for_operator
from tests.simulation.settling import owes_merges, unwhole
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


@pytest.mark.parametrize(
    ("nodes", "old_replicas", "loads_s"),
    [
        *[(3, [0], (0, 0, 0)), (3, [1], (0, 0, 0)), (3, [0], (0, 5, 12)), (3, [2], (5, 12, 0))],
        *[(5, [0], (0, 9, 12)), (5, [0, 1], (0, 0, 12)), (5, [1, 2], (12, 0, 0))],
    ],
)
def test_a_disk_too_young_for_its_node_to_notice_neither_answers_nor_overwrites(nodes, old_replicas, loads_s):
    async def script(clients: Clients) -> None:
        world, replicas = clients.world, clients.world.etcd.state.shards[0].in_sync
        machines, node = [world.machines[replicas[at]] for at in old_replicas], replicas[old_replicas[0]]
        await world.ask("write_records", "t", s.WriteRecords([record("ticket", SECRET)]))
        copies = [shards_of(machine, manifests=True) for machine in machines]
        later = [s.Record("ticket", ["ada"], [s.Chunk(SECRET)]), record("kept", KEPT)]
        await world.ask("write_records", "t", s.WriteRecords(later))
        await erase(world, s.Target(subject="ada"))
        for each in world.machines.values():
            each.kill(power=True)
        for machine, old in zip(machines, copies, strict=True):
            put_back(machine, old)
        delay(clients, 1.5, lambda _, __, call: is_a(call, "Fingerprints"))
        load = Replica.load

        async def load_slowly(replica: Replica) -> None:
            await asyncio.sleep(dict(zip(replicas, loads_s, strict=True)).get(replica.env.node, 0))
            await load(replica)

        with mock.patch.object(Replica, "load", load_slowly):
            for each in world.machines.values():
                each.start()
            answers, until_s = 0, world.loop.now_s + 25
            while world.loop.now_s < until_s:
                found = await attempt(world.ask("search", "t", s.Search(text=f"{SECRET} {KEPT}"), node=node))
                if found and not found.partial:
                    assert [hit.text for hit in found.hits] == [KEPT]
                    answers += 1
                await asyncio.sleep(0.05)
        assert answers

    run(script, Shape(nodes=nodes, shards=1, audit_pause_s=3600))


@waiting_for_operator()
@pytest.mark.parametrize("old", ["folder", "segment"])
def test_files_that_lack_only_the_last_write_do_not_answer_even_with_no_peer_up(old):
    async def script(clients: Clients) -> None:
        world, faults = clients.world, Faults(clients)
        alone, *peers = (world.machines[node] for node in world.etcd.state.shards[0].in_sync)
        await world.ask("write_records", "t", s.WriteRecords([record("ticket", SECRET), record("kept", KEPT)]))
        copy = shards_of(alone)
        await world.ask("write_records", "t", s.WriteRecords([s.Record("ticket", ["ada"], [s.Chunk(SECRET)])]))
        await erase(world, s.Target(subject="ada"))
        search = partial(world.ask, "search", "t", s.Search(text=f"{SECRET} {KEPT}"), node=alone.name)
        async with AsyncExitStack() as away:
            for peer in peers:
                await away.enter_async_context(faults.down(peer))
            async with faults.down(alone):
                put_back(alone, copy if old == "folder" else shards_of(alone) | copy)
            for _ in range(100):
                found = await attempt(search())
                assert not found or (found.partial and not found.hits)
                await asyncio.sleep(0.1)
        await world.until(lambda: unwhole(world), 200)
        assert [hit.text for hit in (await insist(search)).hits] == [KEPT]
        assert any("older than the rest of its disk" in note for note in world.notes)

    run(script, Shape(nodes=7, shards=1, audit_pause_s=3600))


@pytest.mark.parametrize("then", ["stays", "restarts", "hands over"])
@without_recovery_records
def test_peers_of_a_copy_that_went_on_alone_are_merged_whoever_leads_when_they_return(then):
    async def script(clients: Clients) -> None:
        world, faults = clients.world, Faults(clients)
        alone, *peers = (world.machines[node] for node in world.etcd.state.shards[0].in_sync)
        await world.ask("write_records", "t", s.WriteRecords([record("ticket", SECRET)]))
        old = shards_of(alone, manifests=True)
        await world.ask("write_records", "t", s.WriteRecords([record("kept", KEPT)]))

        def is_trusted(*machines) -> bool:
            return any(machine.name in world.etcd.state.shards[0].trusted for machine in machines)

        async with AsyncExitStack() as away:
            for peer in peers:
                await away.enter_async_context(faults.down(peer))
            async with faults.down(alone):
                put_back(alone, old)
            await world.until(lambda: is_trusted(*peers), 60)
            if then != "stays":
                async with faults.down(alone):
                    await asyncio.sleep(10 if then == "hands over" else 0)
            await insist(lambda: world.ask("write_records", "t", s.WriteRecords([record("later", "c3x")])))
        await world.until(lambda: unwhole(world) or owes_merges(world), 200)
        for machine in alone, *peers:
            found = await insist(partial(world.ask, "search", "t", s.Search(text=KEPT), node=machine.name))
            assert [hit.text for hit in found.hits] == [KEPT]

    run(script, Shape(nodes=7, shards=1, audit_pause_s=3600))


async def give_up(world: World) -> None:
    """Until then, nothing passes for a whole answer."""
    found = await attempt(world.ask("search", "t", s.Search(text=f"{SECRET} {KEPT}")))
    assert not found or (found.partial and not found.hits)
    await insist(partial(world.ask, "give_up_shard", id="0"))


@pytest.mark.parametrize("restart", ["never", "before the merge", "after the merge"])
@pytest.mark.parametrize("old", ["disks", "folders"])
def test_three_old_copies_bring_back_no_erased_record_once_they_are_given_up(old, restart):
    async def script(clients: Clients) -> None:
        world = clients.world
        replicas = [world.machines[node] for node in world.etcd.state.shards[0].in_sync]
        await world.ask("write_records", "t", s.WriteRecords([record("ticket", SECRET), record("kept", KEPT)]))
        copies = [(shards_of(each), (each.disk.image(), each.databases.after_kill())) for each in replicas]
        await world.ask("write_records", "t", s.WriteRecords([s.Record("ticket", ["ada"], [s.Chunk(SECRET)])]))
        await complete(world, "ada")
        await asyncio.sleep(3)
        for machine in replicas:
            machine.kill(power=True)
        for machine, (folder, image) in zip(replicas, copies, strict=True):
            machine.swap_disk(image) if old == "disks" else put_back(machine, folder)
        if restart != "never":
            held = (Replica, "load") if restart == "before the merge" else (upkeep, "compact")
            with mock.patch.object(*held, lambda _: asyncio.sleep(60)):
                for machine in replicas:
                    machine.start()
                await asyncio.sleep(8)
                if restart == "after the merge":
                    await give_up(world)
                    await asyncio.sleep(8)
                has_begun = any("so all are merged" in note for note in world.notes)
                assert has_begun == (restart == "after the merge")
                assert not has_begun or world.etcd.state.shards[0].trusted, "the merge has not ended"
                for machine in world.machines.values():
                    machine.kill()
        for machine in world.machines.values():
            machine.start()
        if restart != "after the merge":
            await asyncio.sleep(15)
            await give_up(world)
        answers, until_s = 0, world.loop.now_s + 30
        while world.loop.now_s < until_s:
            found = await attempt(world.ask("search", "t", s.Search(text=f"{SECRET} {KEPT}")))
            if found and not found.partial:
                assert [hit.text for hit in found.hits] == [KEPT]
                answers += 1
            await asyncio.sleep(0.2)
        assert answers and any("no replica that is known to be whole" in note for note in world.notes)

    run(script, Shape(nodes=7, shards=1, audit_pause_s=3600))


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

        def stored() -> list[bytes]:
            for machine in world.machines.values():
                assert not machine.disk.holds(ada) and not machine.disk.holds(ticket)
            return [inspection.items_on(each, 0, tenant)[ticket].head.subjects for each in world.machines.values()]

        due, NodeCustodian._due = NodeCustodian._due, lambda self: self._env.node != "n3" and due(self)
        erasure = await erase(world, s.Target(subject="ada"))
        await asyncio.sleep(130)
        assert await state_of(world, erasure) != "complete" and stored() == [b"", b"", ada]  # n3 has yet to purge
        NodeCustodian._due = due
        await asyncio.sleep(130)
        assert await state_of(world, erasure) == "complete" and stored() == 3 * [b""]
        repeat = await world.ask("erase", "t", s.Erase([s.Target(subject="ada"), s.Target(subject="nobody")]))
        assert [each.found for each in repeat.erasures] == [True, None]  # the ticket was shared
        again = s.WriteRecords([s.Record("ticket", ["bob"], [s.Chunk(KEPT)])])
        assert (await insist(lambda: world.ask("write_records", "t", again))).results[0].status == "erased"

    run(script, Shape(shards=1, audit_pause_s=3600))
