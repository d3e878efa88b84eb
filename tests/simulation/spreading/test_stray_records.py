"""Records that come back to a shard after their range has left it."""

import asyncio
from unittest.mock import patch

import pytest

from efface.api import schemas as s
from efface.snapshots import replicas
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.bundling import Backup
from tests.simulation.plain import record, summary
from tests.simulation.proof.test_bystanders import trust_old_folders
from tests.simulation.proof.test_counts import restart_all
from tests.simulation.scenarios import is_a
from tests.simulation.scripted import reach, simulated
from tests.simulation.spreading.test_given_up_moves import NAMES, held_by

PARTIAL_MERGE = {"nodes": 5, "shards": 2, "evict_after_s": 3600.0}


def summaries(text):
    return [summary(f"of {name}", [name], text) for name in NAMES]


async def expect_erasure_to_reach_summaries(shop):
    await shop.store(*(s.Record(name, ["ann", "bob"], [s.Chunk("secret")]) for name in NAMES))
    await shop.store(*summaries("secret"))
    await shop.certificate(await shop.erase("bob"))
    for node in shop.world.machines:
        assert await shop.through(node).found("draft secret") == []


async def merge_partial_after_a_spread(shop, is_erased=False, summarised=False):
    """The cut-off primary has taken a record for each name, with the word `draft`."""
    await shop.store(record("old", "text"))
    primary, *backups = map(shop.world.machines.get, shop.shards[0].members)
    number, taps = shop.world.etcd.state.tenants[shop.world.digests.tenant(shop.name)].shards[0], shop.world.wires.taps
    taps.append(lambda sender, _, call: 1e6 * (sender.node == primary.name and is_a(call, "Replicate")))
    who = "cy" if is_erased else "ann"
    shop.world.spawn(shop.through(primary.name).is_stored(*(record(name, "draft", who=who) for name in NAMES)))
    await asyncio.sleep(0.2)
    if summarised:
        shop.world.spawn(shop.through(primary.name).is_stored(*summaries("draft")))
    await asyncio.sleep(0.2)
    primary.kill()
    names = [machine.name for machine in backups]
    taps[:] = [lambda _, to, call: 1e6 * (to.node not in names and is_a(call, "Fingerprints") and call.shard == number)]
    await shop.spread(2)
    if is_erased:
        await shop.erase("cy")
    for machine in backups:
        machine.kill()
    taps.clear()
    primary.start()
    await reach("the shard to be made whole", lambda: primary.name in shop.shards[0].trusted)
    for machine in backups:
        machine.start()
    await shop.settle()


@pytest.mark.parametrize("is_erased", [False, True])
@simulated(**PARTIAL_MERGE)
async def test_a_merge_of_partial_replicas_brings_no_uncommitted_record_of_a_range_that_has_moved(shop, is_erased):
    await merge_partial_after_a_spread(shop, is_erased)
    if is_erased:
        moved = held_by(shop, 1)
        await shop.store(*(record(name, "text") for name in moved))
        assert await shop.is_stored(summary("all", moved, "text"))
        return
    need(found := await shop.found("draft"), "the write to take effect")
    assert found == held_by(shop, 0)
    await expect_erasure_to_reach_summaries(shop)


@pytest.mark.parametrize("who", ["ann", "bob"])
@simulated(**PARTIAL_MERGE)
async def test_the_summary_of_an_uncommitted_record_that_has_moved_goes_with_it(shop, who):
    await merge_partial_after_a_spread(shop, summarised=True)
    stayed = sorted([*held_by(shop, 0), *(f"of {name}" for name in held_by(shop, 0))])
    need(set(stayed) <= set(await shop.found("draft")), "both writes to take effect")
    for _ in range(2):
        for node in shop.world.machines:
            assert await shop.through(node).found("draft") == stayed
        restart_all(shop)
        await shop.settle()
    await shop.store(*(s.Record(name, ["ann", "bob"], [s.Chunk("secret")]) for name in NAMES))
    await shop.certificate(await shop.erase(who))
    assert await shop.found("draft secret") == []
    assert not any(inspection.remains(machine, ["draft"]) for machine in shop.world.machines.values())


@simulated(**PARTIAL_MERGE)
async def test_an_uncommitted_record_that_has_moved_gives_its_person_to_no_later_summary(shop):
    await merge_partial_after_a_spread(shop)
    need(await shop.found("draft"), "the write to take effect")
    await shop.store(*(record(name, "text", who="bob") for name in NAMES))
    await shop.store(*summaries("text"))
    await shop.certificate(await shop.erase("ann"))
    assert await shop.found("text") == sorted(["old", *held_by(shop, 1), *(f"of {name}" for name in held_by(shop, 1))])


@simulated(**PARTIAL_MERGE)
async def test_a_record_that_a_merge_of_partial_replicas_has_dropped_is_an_unknown_parent_until_it_is_written_or_erased(
    shop,
):
    async def statuses():
        return [each.status for each in (await shop.put(*(summary(f"of {n}", [n], "text") for n in names))).results]

    await merge_partial_after_a_spread(shop)
    need(await shop.found("draft"), "the write to take effect")
    names = _, written, erased, written_and_erased = held_by(shop, 1)[:4]
    need(not await shop.ask("get_record", id=written), "a record that was dropped")
    assert await statuses() == ["unknown_parent"] * 4
    await shop.store(record(written, "text"), record(written_and_erased, "text", who="bob"))
    await shop.erase(record=erased)
    await shop.certificate(await shop.erase("bob"))
    for _ in range(2):
        assert await statuses() == ["unknown_parent", "stored", "erased", "erased"]
        restart_all(shop)
        await shop.settle()


@simulated(shards=2)
async def test_a_record_on_an_old_folder_gives_way_to_the_one_that_its_owner_gets(shop):
    await shop.store(*(record(name, "draft", who="ann") for name in NAMES))
    backup = Backup(shop.world)
    await shop.spread(2)
    await shop.erase("nobody")  # so that the bundle has the spread
    trust_old_folders(shop, backup)
    await shop.settle()
    assert await shop.found("draft") == sorted(NAMES), "the only copies stay"
    await expect_erasure_to_reach_summaries(shop)


async def rebuild_as_an_earlier_release(shop, snapshot):
    """After a give-up. It puts the snapshot's records back, also those that have moved since."""

    def has_that_seqno(slice_, item):
        return not item.head.purged and slice_.catalog.heads[item.head.key].seqno == item.head.seqno

    await reach("the shard to be refilled", lambda: not shop.world.etcd.state.snapshots.reloads)
    with patch.object(replicas, "_is_current", has_that_seqno):
        await shop.ask("rebuild", id=snapshot)
        await reach("the rebuild to end", lambda: not shop.world.etcd.state.snapshots.rebuilding)
    for machine in [machine for machine in shop.world.machines.values() if machine.running]:
        machine.kill()
        machine.start()


@simulated(nodes=9, shards=3, evict_after_s=5.0)
async def test_an_erasure_reaches_the_moved_records_that_an_earlier_release_has_rebuilt_on_the_first_shard(shop):
    await shop.store(*(record(name, "canary") for name in NAMES))
    earlier = await shop.snapshot()
    await shop.spread(2)
    shop.lose(*shop.shards[0].holders)
    await shop.give_up_first_shard()
    await rebuild_as_an_earlier_release(shop, earlier)
    await shop.store(*(record(name, "canary", who="lin") for name in held_by(shop, 1)))
    await shop.certificate(await shop.erase("lin"))
    assert await shop.found("canary") == held_by(shop, 0)
