"""A proxy holds requests to an outside etcd, and passes them on after that has been restored from a backup."""

import asyncio
from collections import defaultdict

import pytest

from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.cluster.control.ballots import VOTE
from efface.cluster.control.signed_store import split
from tests.fakes.control_store import MemoryControlStore
from tests.set_up import need
from tests.simulation.control_log.test_restored_etcd import OUTSIDE_ETCD
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


class Proxy:
    """It stays in place for the simulation's process."""

    def __init__(self, world):
        self.world, self.held, self.sent, self.holds = world, [], defaultdict(set), lambda: False
        append = MemoryControlStore.append

        async def pass_on(store, after, entry, link, **options):
            self.sent[after.position].add(split(entry)[-1])
            if self.holds():
                self.held.append((after, entry, link))
                await asyncio.sleep(0.2)
                raise Unavailable("no answer")
            return await append(store, after, entry, link, **options)

        MemoryControlStore.append = pass_on

    def restore_etcd(self, position):
        self.world.etcd.restore(position)
        for request in self.held:
            self.world.etcd.entries.swap(*request)


@pytest.mark.parametrize("mishap", ["none", "power cut", "damaged vote"])
@simulated(**OUTSIDE_ETCD)
async def test_a_request_that_is_held_through_a_restore_of_etcd_loses_no_tenant(shop, mishap):
    world, proxy = shop.world, Proxy(shop.world)
    await shop.store(record("a", "text"))
    await asyncio.sleep(5)
    backup, proxy.holds = world.etcd.entries.tip.position, lambda: True
    await attempt(shop.once("put_settings", {"snapshot_keep": 30}))
    need(proxy.held, "a request to be held")
    await asyncio.sleep(10)
    if mishap != "none":
        for machine in world.machines.values():
            machine.kill(power=True)
        if mishap == "damaged vote":
            disk = world.machines["n1"].disk
            disk.write_file(VOTE, (disk.read_file(VOTE) or b"")[1:])
        for machine in world.machines.values():
            machine.start()
    proxy.holds = lambda: False
    await (new := shop.other("new")).store(record("b", "text"))
    log = list(world.etcd.entries.raw)
    proxy.restore_etcd(backup)
    await shop.certificate(await shop.erase("nobody"))
    assert world.etcd.entries.raw[: len(log)] == log
    for node in world.machines:
        assert await new.through(node).found("text") == ["b"]


@pytest.mark.parametrize("nodes", [1, 3, 5])
def test_only_one_entry_is_ever_sent_for_a_position(nodes):
    """Nodes that start append by themselves, so power cuts make them compete."""

    @simulated(**OUTSIDE_ETCD, nodes=nodes)
    async def run(shop):
        world, proxy, random = shop.world, Proxy(shop.world), shop.world.random
        await shop.store(record("a", "text"))
        proxy.holds = lambda: random.random() < 0.3
        first = world.etcd.entries.tip.position

        async def erase_through(node):
            while True:
                await attempt(shop.through(node).try_to_erase(f"p{random.random()}"))
                await asyncio.sleep(0.2)

        erasing = [world.spawn(erase_through(node)) for node in world.machines]
        for _ in range(25):
            for machine in random.sample(list(world.machines.values()), random.randint(1, nodes)):
                machine.kill(power=True)
                machine.start()
            await asyncio.sleep(random.uniform(0, 4))
            tip = world.etcd.entries.tip.position
            proxy.restore_etcd(max(first, tip - random.randrange(5)))
        for task in erasing:
            task.cancel()
        proxy.holds = lambda: False
        await reach("an erasure to be acknowledged", lambda: shop.try_to_erase("last"))
        need(len(proxy.held) > 20, "many requests to be held")
        assert not [position for position, entries in proxy.sent.items() if len(entries) > 1]

    run()
