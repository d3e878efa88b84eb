"""What a restore, a give-up or a start on the operator's word makes of writes that were cut or lost."""

import asyncio
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.bundle.stores.objects import ArchiveError
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within
from tests.simulation.test_bystanders import trust_old_folders
from tests.simulation.test_stray_entries import commit_stray, start_from_copies


async def restore(shop, snapshot):
    await shop.restore(snapshot)


async def give_up(shop, _):
    shop.lose(*shop.shards[0].holders)
    await shop.give_up_first_shard()


async def trust(shop, _):
    trust_old_folders(shop, Backup(shop.world))


@known_bug("failed_write_counts_after_a_loss")
@pytest.mark.parametrize(("loss", "nodes"), [(restore, 3), (give_up, 9), (trust, 3)])
def test_no_loss_gives_a_record_the_person_of_a_write_that_failed(loss, nodes):
    @simulated(nodes=nodes, evict_after_s=5.0 if loss is give_up else 3600.0)
    async def run(shop):
        await shop.store(record("r", "plain", who="ann"))
        snapshot = await shop.snapshot()
        with mock.patch.object(shop.bundle, "replace", side_effect=ArchiveError("it is away")):
            need(not await shop.is_stored(record("r", "secret", who="bob")), "a write that fails")
            await asyncio.sleep(20)
        await shop.settle()
        need(not (await shop.ask("lineage", s.LineageQuery(subject="bob"))).records, "a write with no effect")
        await loss(shop, snapshot)
        await reach("the record to be back", lambda: shop.has_text("r", "plain"))
        await shop.certificate(await shop.erase("bob"))
        assert await shop.found("plain") == ["r"]

    run()


@known_bug("one_trusted_node_waits")
@simulated()
async def test_one_trusted_node_starts_beside_two_that_have_a_stray_entry(shop):
    """It has taken the bundle's log before they start, and before etcd commits that entry."""
    *_, log = await start_from_copies(shop, ("n2",), has_stray=False)
    entries, others = shop.world.etcd.entries, [shop.world.machines[name] for name in ("n1", "n3")]
    copied = entries.tip
    for machine in others:
        machine.kill()
    await asyncio.sleep(10)
    need(entries.tip == copied and copied.position + 1 < len(log), "an etcd that is behind the bundle")
    commit_stray(entries)
    for machine in others:
        machine.start()
    assert await within(120, lambda: shop.is_stored(record("c", "word")))
