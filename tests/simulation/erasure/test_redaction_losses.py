"""A redaction whose entries of the log are lost after the replicas have acted on them."""

import asyncio

import pytest

from efface.base.config import voters
from efface.base.tasks import attempt
from tests.simulation.bundling import Backup, bundle_away
from tests.simulation.control_log.test_recovery import LOST, SHAPE, recover
from tests.simulation.erasure.test_redaction_races import CLEAN, layouts, stop_half_way
from tests.simulation.faults import Faults
from tests.simulation.folders import remains_on_disks, restore_folders
from tests.simulation.plain import summary
from tests.simulation.redactions import CARD, first_version, open_shop, redact, redacted, result_of, ticket
from tests.simulation.scripted import reach, simulated
from tests.simulation.storage import Databases


def after_the_worst_power_cut(world) -> Backup:
    """Each database has only what was synced."""
    backup = Backup(world)
    for node, (disk, databases) in backup.images.items():
        backup.images[node] = disk, Databases({name: images[:1] for name, images in databases.images().items()})
    return backup


@layouts
@pytest.mark.parametrize("is_updated", [False, True])
@simulated(shards=2)
async def test_folders_keep_the_record_though_the_bundle_and_their_logs_lack_the_redaction(shop, is_remote, is_updated):
    name = await open_shop(shop, is_remote)
    await shop.store(first_version(name))
    await shop.store(summary("digest", [name], CARD))
    await shop.snapshot()
    with bundle_away(shop.world):
        shop.world.spawn(attempt(shop.put(redacted(name, "between" if is_updated else CLEAN))))
        await reach("the purge", lambda: not remains_on_disks(shop, CARD), 0.1)
        if is_updated:
            shop.world.spawn(attempt(shop.put(ticket(name, CLEAN, 3, "ann"))))
        await reach("the new version", lambda: shop.found(CLEAN), 0.1)
        await restore_folders(shop, after_the_worst_power_cut(shop.world))
    await shop.serve()
    assert (await shop.text(name), await shop.text("digest")) == (CLEAN, CLEAN)
    assert (await result_of(shop, first_version(name))).status == "stale"
    await shop.certificate(await shop.erase(record=name))
    assert (await shop.found(CLEAN), remains_on_disks(shop, CLEAN)) == ([], False)


@layouts
@pytest.mark.parametrize("stage", ["linked", "staged", "logged"])
@pytest.mark.parametrize("goes_on", [False, True])
def test_a_new_control_store_keeps_the_record_and_finishes_its_redaction(monkeypatch, is_remote, stage, goes_on):
    monkeypatch.setattr(voters, "MOST_VOTERS", 3)

    @simulated(**SHAPE)
    async def run(shop):
        name, stopped = await stop_half_way(shop, is_remote, stage)
        with Faults(shop.clients).cut(lambda sender, _: sender.role == "log" and sender.node not in LOST):
            if goes_on:  # only the voters that are lost hear of it
                stopped._go.set()
                await asyncio.sleep(2)
            shop.lose(*LOST)
        await recover(shop.clients)
        assert await shop.text(name) in ([CLEAN] if stage == "logged" else [CARD, CLEAN])
        await shop.certificate(await redact(shop, name, CLEAN))
        await shop.certificate(await shop.erase("wrong"))
        await shop.serve()
        assert (await shop.found(CLEAN), await shop.found(CARD)) == (sorted(["digest", name]), [])

    run()
