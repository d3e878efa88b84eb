"""The nodes are backed up one after another, while the cluster goes on."""

import pytest

from efface.api import schemas as s
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.folders import back_up_stopped, but, only, refusal_of, restore_folders
from tests.simulation.plain import record
from tests.simulation.scripted import simulated

NAMES = [f"r{n}" for n in range(10)]


@pytest.mark.parametrize("nodes", [3, 6])
def test_folders_that_were_copied_while_each_node_in_turn_was_stopped_are_whole(nodes):
    @simulated(nodes=nodes, shards=2)
    async def run(shop):
        await shop.ask("put_tenant", s.TenantSettings(2))
        await shop.store(*(record(name, "text") for name in NAMES))
        await restore_folders(shop, *[await back_up_stopped(shop, node) for node in list(shop.world.machines)])
        assert await shop.found("text") == NAMES

    run()


async def back_up_around_a_spread(shop, snapshot: str = "none") -> tuple[Backup, Backup, Backup]:
    """The new shard's folders from before, the old shard's from after, and one of the old shard's from before."""
    await shop.store(record("first", "other"))
    if snapshot == "older":
        await shop.snapshot()
    await shop.store(*(record(name, "text") for name in NAMES))
    before, source = Backup(shop.world), shop.shards[0].members
    if snapshot == "newer":
        await shop.snapshot()
    await shop.spread(2)
    need(set(source).isdisjoint(shop.shards[1].members), "the shards to share no node")
    return but(before, *source), only(Backup(shop.world), *source), only(before, source[0])


@pytest.mark.parametrize("snapshot", ["none", "older"])
@simulated(nodes=6, shards=2)
async def test_a_range_that_moved_between_two_backups_must_be_given_up(shop, snapshot):
    target, source, _ = await back_up_around_a_spread(shop, snapshot)
    number = shop.world.etcd.state.shards.index(shop.shards[1])
    refusal = await refusal_of(shop, target, source)
    assert "records have moved" in refusal and f"--give-up {number}" in refusal
    await restore_folders(shop, target, source, given_up=[number])
    assert set() < set(await shop.found("text")) < set(NAMES)


@pytest.mark.parametrize("holder", ["snapshot", "folder"])
@simulated(nodes=6, shards=2)
async def test_such_a_range_comes_from_any_input_that_has_it(shop, holder):
    backups = await back_up_around_a_spread(shop, "newer" if holder == "snapshot" else "none")
    await restore_folders(shop, *backups[: 2 if holder == "snapshot" else 3])
    assert await shop.found("text") == NAMES
