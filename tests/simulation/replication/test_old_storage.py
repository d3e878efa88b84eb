"""Storage that no peer can show to be old: of all nodes at once, or of one in a bare majority (models/restart.py)."""

import asyncio
import contextlib

from efface.api import schemas as s
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.cluster.control import commands as c
from efface.cluster.etcd.calls import Standing
from tests.simulation.bundling import Backup, bundle_away, bundle_store, bundled, running_on
from tests.simulation.earlier import entries_of, without_recovery_records
from tests.simulation.faults import Faults
from tests.simulation.scenarios import TENANT, scenario, summarise, write
from tests.simulation.scripted import within
from tests.simulation.settling import owes_merges


async def nothing_happens(clients, backup: Backup, seconds: int = 20) -> None:
    world, before = clients.world, (list(backup.entries.raw), dict(bundle_store(clients.world).objects))
    for _ in range(seconds):
        await asyncio.sleep(1)
        for node in world.machines:
            assert not await attempt(clients.search(TENANT, node))
    assert not await attempt(clients.erase(clients.history.word("u", TENANT)))
    assert (backup.entries.raw, bundle_store(world).objects) == before


@scenario()
async def test_nodes_whose_volumes_are_not_mounted_found_no_second_history(clients):
    await clients.wait_complete(await clients.erase(await write(clients)))
    await write(clients)
    with running_on(clients.world, empty := Backup()):
        await asyncio.sleep(0.1)
        await nothing_happens(clients, empty)


@scenario()
async def test_a_backup_of_all_folders_serves_nothing_whether_or_not_the_bundle_answers(clients):
    world, erased, _ = clients.world, await write(clients), await write(clients)
    backup = Backup(world)
    await clients.wait_complete(await clients.erase(erased))
    with running_on(world, backup):
        with bundle_away(world):
            await asyncio.sleep(0.1)
            await nothing_happens(clients, backup)
        await nothing_happens(clients, backup)
        assert any("data folders are old" in note for note in world.notes)


async def start_bare(clients, backup: Backup | None, away: str = "n3", old: str = "n1") -> None:
    """After a power cut of all but one node, which is cut off. `old` comes back from the backup, and etcd with it."""
    world = clients.world
    back = [machine for name, machine in world.machines.items() if name != away]
    for machine in back:
        machine.kill(power=True)
        machine.standing = Standing(unvouched=True)
    if backup:
        world.machines[old].disk, world.machines[old].databases = backup.images[old]
        clients.damaged[old] = None
    for machine in back:
        machine.start()


def cut_off(clients, node: str):
    return Faults(clients).cut(lambda sender, to: node in (sender.node, to.node))


@scenario()
async def test_a_bare_majority_goes_on_and_the_last_node_joins_it(clients):
    world, record = clients.world, await write(clients)
    async with Faults(clients).down(world.machines["n3"]):
        await start_bare(clients, None)
        await asyncio.wait_for(insist(lambda: clients.erase(record)), 2)
        await asyncio.wait_for(write(clients), 6)
        await asyncio.sleep(2)
        assert world.etcd.state.shards[0].unmerged == ("n3",)
    await world.until(lambda: owes_merges(world), 30)


async def merge_a_replica_that_was_away(clients, is_earlier: bool) -> None:
    world, history, changed = clients.world, clients.history, await write(clients)
    backup, added = Backup(world), history.word("u", TENANT)
    async with Faults(clients).down(world.machines["n2"]):
        only_there = await write(clients)
        summary = await summarise(clients, [only_there])
        with entries_of(3) if is_earlier else contextlib.nullcontext():
            await clients.write([clients.draft(changed, [added])])
        await asyncio.sleep(3)
    async with Faults(clients).down(world.machines["n3"]):
        await start_bare(clients, backup)
        first = next(iter(history.records[changed].subjects))
        rewrite = s.WriteRecords([clients.draft(changed, [first])])
        if is_earlier:
            await write(clients)
            await insist(lambda: world.ask("write_records", TENANT, rewrite))
            assert "n3" not in world.etcd.state.shards[0].members
        else:
            assert not await within(20, lambda: world.ask("write_records", TENANT, rewrite))
    await world.until(lambda: owes_merges(world), 30)
    for node in world.machines:
        assert await insist(lambda node=node: clients.get_record(only_there, node))
        assert await clients.get_artifact(summary, node)
    await clients.wait_complete(await clients.erase(added))
    assert not await clients.get_record(changed)


@scenario()
async def test_a_replica_that_was_away_is_waited_for_if_only_it_has_a_logged_subject(clients):
    await merge_a_replica_that_was_away(clients, is_earlier=False)


@without_recovery_records
@scenario()
async def test_a_replica_that_was_away_is_merged_and_not_overwritten(clients):
    """An earlier release's entry does not prove a disk old, so the shard goes on from it."""
    await merge_a_replica_that_was_away(clients, is_earlier=True)


@scenario()
async def test_a_bare_majority_whose_log_is_behind_the_bundle_waits(clients):
    world, erased = clients.world, await write(clients)
    backup = Backup(world)
    async with Faults(clients).down(world.machines["n2"]):
        await insist(lambda: clients.erase(erased))
    async with Faults(clients).down(world.machines["n3"]):
        for name in "n1", "n2":
            world.machines[name].standing = Standing(unvouched=True)
        with running_on(world, backup):
            await asyncio.sleep(0.1)
            await nothing_happens(clients, backup)


def held_swap(lands_first: bool, is_announced: bool = True):
    """n1 and n3 log an erasure. n3's write to the bundle is under way when n1, on an old disk, starts with n2."""

    async def script(clients):
        world, store, erased = clients.world, bundle_store(clients.world), await write(clients)
        await asyncio.sleep(3)
        backup, swap, released, n3 = Backup(world), store.swap, asyncio.Event(), world.machines["n3"]
        place, digest = store.place, world.digests.of(world.digests.tenant(TENANT), "record", erased)
        n3.mounts[place] = held = Held(store, released)
        with bundle_away(world, "n1", "n2"):
            asking = world.spawn(attempt(clients.erase(erased, "n3")))
            await held.reached.wait()
            counters = n3.envs[Address("n3", "log")].counters
            while is_announced and not counters.announced():  # then it lacks only the bundle
                await asyncio.sleep(0.001)
        with cut_off(clients, "n3"):
            for name in "n1", "n2":
                world.machines[name].kill(power=True)
                world.machines[name].disk, world.machines[name].databases = backup.images[name]
                world.machines[name].standing = Standing(unvouched=True)
            world.etcd.restore(backup.entries.tip.position)

            async def racing(name, data, tag):
                if lands_first:  # both nodes' swaps wait, or the second could overtake n3's
                    released.set()
                    await asyncio.sleep(0.1)
                store.swap = swap
                return await swap(name, data, tag)

            store.swap = racing
            for name in "n1", "n2":
                world.machines[name].start()
            await insist(lambda: clients.search(TENANT, "n1"), 0.01)
            released.set()
            acknowledged = await asking
            assert held.has_landed == lands_first
            assert bool(acknowledged) == (lands_first and is_announced)
            assert bool(await clients.get_record(erased, "n1")) != lands_first
            await asyncio.sleep(5)
            assert any(each.digests == digest for each in await bundled(world, c.Erase)) == lands_first
        n3.mounts.clear()

    return scenario()(script)


class Held:
    """A store whose swaps wait."""

    def __init__(self, store, released: asyncio.Event) -> None:
        self._store, self._swap, self._released, self.reached = store, store.swap, released, asyncio.Event()
        self.has_landed = False

    def __getattr__(self, name: str):
        return getattr(self._store, name)

    async def swap(self, name: str, data: bytes, tag: str | None) -> str:
        self.reached.set()
        await self._released.wait()
        new_tag = await self._swap(name, data, tag)
        self.has_landed = True
        return new_tag


test_a_write_to_the_bundle_that_is_under_way_fails_once_a_bare_majority_serves = held_swap(lands_first=False)
test_one_that_lands_first_is_taken_into_the_log_before_a_bare_majority_serves = held_swap(lands_first=True)
test_one_that_no_majority_has_heard_of_fails_too = held_swap(lands_first=False, is_announced=False)
test_one_that_lands_first_unannounced_takes_effect_unacknowledged = held_swap(lands_first=True, is_announced=False)
