"""Damage to every copy of a segment cannot be mended from a peer, so the cluster must say so."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from tests.damage import deleted, emptied, flipped, zeroed
from tests.known_bugs.simulated import PATIENCE_S, simulated, within
from tests.simulation.plain import record

NAMES = sorted(f"r{number}" for number in range(60))


async def fill(shop):
    await shop.store(*(record(name, "words " * 100) for name in NAMES))
    await shop.other("neighbour").store(record("r", "text"))
    await shop.settle()


def restart_all(shop, damage=None):
    for machine in shop.world.machines.values():
        machine.kill()
        if damage:
            [path] = [path for path in machine.disk.paths() if shop.world.digests.tenant(shop.name).hex() in path]
            data = damage(machine.disk.read_file(path))
            machine.disk.shred_file(path) if data is None else machine.disk.write_file(path, data)
    for machine in shop.world.machines.values():
        machine.start()


@pytest.mark.parametrize("damage", [flipped, zeroed])
@simulated(nodes=1)
async def test_a_lone_node_says_that_it_has_lost_records(shop, damage):
    async def says_so():
        return any("writes may be missing" in warning for warning in (await shop.once("cluster")).warnings)

    await fill(shop)
    restart_all(shop, damage)
    assert await within(PATIENCE_S, says_so)
    assert len(await shop.found("words")) < len(NAMES)


@pytest.mark.parametrize("damage", [emptied, deleted])
@pytest.mark.parametrize("nodes", [1, 3])
def test_a_shard_that_lacks_a_file_on_every_replica_is_lost_until_it_is_given_up(nodes, damage):
    @simulated(nodes=nodes)
    async def run(shop):
        await fill(shop)
        await shop.snapshot()
        await shop.other("neighbour").store(record("late", "text"))
        for each in damage, None:
            restart_all(shop, each)
            erasure = await shop.erase(f"of {NAMES[0]}")
            await asyncio.sleep(150)  # longer than a sweep takes
            assert any(problem.startswith("lost: ") for problem in (await shop.ask("cluster")).problems)
            found = await attempt(shop.once("search", s.Search(text="words")))
            assert found is None or found.partial
        await shop.give_up_first_shard()
        await shop.certificate(erasure)
        for _ in range(2):
            await shop.settle()
            assert await shop.found("words") == NAMES[1:]
            assert await shop.other("neighbour").found("text") == ["late", "r"]
            restart_all(shop)

    run()
