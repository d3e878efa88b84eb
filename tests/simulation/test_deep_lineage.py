"""Chains and roll-ups: what they cost, and that they keep their ancestors through replacements and snapshots."""

import asyncio

from efface.api import schemas as s
from efface.base.tasks import insist
from tests.simulation.faults import Faults
from tests.simulation.inspection import items_on
from tests.simulation.plain import Plain, record, summary
from tests.simulation.restoring import destroy, restore_and_wait, take_snapshot
from tests.simulation.scenarios import TENANT, scenario
from tests.simulation.settling import unwhole


def posted(name, records, *parents):
    artifact = summary(name, records, f"text of {name}", *(s.Parent(artifact=a, version=v) for a, v in parents))
    artifact.recipe = None
    return artifact


def stored_lineage_bytes(world):
    items = items_on(world.machines["n1"], 0, world.digests.tenant(TENANT))
    return sum(len(item.head.sources) for item in items.values())


@scenario()
async def test_a_chain_and_the_children_of_its_last_link_take_room_by_their_own_parents(clients):
    plain, parents = Plain(clients), []
    await plain.store(*(record(f"r{number}") for number in range(1000)))
    for link in range(50):
        [version] = await plain.store(posted(f"link {link}", [f"r{n}" for n in range(link, 1000, 50)], *parents))
        parents = [(f"link {link}", version)]
    await plain.store(*(posted(f"child {number}", [], *parents) for number in range(50)))
    assert 1000 < stored_lineage_bytes(clients.world) < 1000 + 100 * 60
    await plain.erase("of r30")
    assert [bool(await plain.text(name)) for name in ("link 29", "link 30", "link 49", "child 7")] == [1, 0, 0, 0]


@scenario(shards=2)
async def test_children_of_an_old_version_keep_its_ancestors_through_a_restart_and_a_rebuild_from_a_snapshot(clients):
    world, plain = clients.world, Plain(clients)
    await plain.store(*(record(name, name) for name in ("first", "second", "third")))
    for name in "first", "second", "third":
        [version] = await plain.store(posted("latest", [name]))
        [child] = await plain.store(posted(f"of {name}", [], ("latest", version)))
        await plain.store(posted(f"of of {name}", [], (f"of {name}", child)))
    snapshot = (await plain.ask("create_snapshot")).id
    while (await plain.ask("get_snapshot", id=snapshot)).state == "running":
        await asyncio.sleep(0.5)

    async def left():
        return [name for name in ("first", "second", "third") if await plain.text(f"of of {name}")]

    await plain.erase("of third")
    assert (await plain.text("latest"), await left()) == (None, ["first", "second"])
    await asyncio.sleep(10)
    for machine in world.machines.values():
        await Faults(clients).lose_power(machine)
        await world.until(lambda: unwhole(world), 60)
    operation = (await plain.ask("rebuild", id=snapshot)).operation
    while (await insist(lambda: world.ask("get_operation", id=operation))).state == "running":
        await asyncio.sleep(0.5)
    assert await left() == ["first", "second"]
    await plain.store(record("first", "first", who="added later"))
    await plain.erase("added later")
    assert await left() == ["second"]


@scenario()
async def test_a_child_is_restored_though_its_parent_was_posted_again_and_erased_after_the_snapshot(clients):
    plain = Plain(clients)
    await plain.store(*(record(name, name) for name in ("first", "second", "third")))
    for name, source in ("parent", "first"), ("doomed", "third"):
        [version] = await plain.store(posted(name, [source]))
        await plain.store(posted(f"child of {name}", [], (name, version)))
    snapshot = await take_snapshot(clients)
    await plain.store(posted("parent", ["second"]))
    await plain.erase("of second")
    await plain.erase("of third")
    await asyncio.sleep(20)

    async def left():
        return [name for name in ("parent", "child of parent", "doomed", "child of doomed") if await plain.text(name)]

    assert await left() == ["child of parent"]
    destroy(clients.world)
    await restore_and_wait(clients, snapshot)
    assert await left() == ["child of parent"]
    await plain.erase("of first")
    assert await left() == []
