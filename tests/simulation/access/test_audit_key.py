"""No node's folder keeps the audit key, and nothing loses it."""

import asyncio
import contextlib
import errno

import pytest
from msgspec.structs import replace

from efface.api.recovery import OpenedKey
from efface.base.config import audit_key
from efface.base.errors import Refused, Unavailable
from efface.cluster.control.local_log import DATABASE
from efface.cluster.control.model import AUDIT_KEY
from efface.cluster.keys.keeper import FOLDER
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated, within


def holders(shop):
    """The nodes whose folders have the key."""
    return [name for name, machine in shop.world.machines.items() if machine.config.audit_key]


async def stored_and_sealed(shop):
    await shop.store(record("ticket", "text", who="ada"))
    await reach("the folders to lose the key", lambda: not holders(shop))


def restart(shop, *names):
    for name in names:
        shop.world.machines[name].kill(power=True)
    for name in names:
        shop.world.machines[name].start()


def lose_shares(shop, *names, secret=AUDIT_KEY):
    for name in names:
        for share in shop.world.etcd.state.dealings[secret].share_hashes:
            shop.world.machines[name].disk.shred_file(f"{FOLDER}/{share.hex()}")


async def erases_the_ticket(shop):
    return (await shop.certificate(await shop.erase("ada")))["records"] == 1


@simulated(nodes=5, evict_after_s=5.0)
async def test_a_revoked_disk_does_not_tell_which_record_an_erased_person_was_in(shop):
    """Every log pairs the two digests, and has those of the records that were reached. No folder can make one."""
    await shop.store(record("ticket", "text", who="ben", revision=1))
    await shop.store(record("ticket", "text", who="ada", revision=2))
    await asyncio.sleep(30)  # until the entry is synced, and so outlasts a power cut
    shop.lose(dead := shop.shards[0].primary)
    assert (dead, "revoked") in await shop.outcomes(await shop.erase("ada"))
    key = shop.world.config.audit_key
    for machine in shop.world.machines.values():
        with contextlib.closing(machine.databases.open(DATABASE)) as log:
            files = [machine.disk.read_file(f"{FOLDER}/{name}") for name in machine.disk.listdir(FOLDER)]
            held = [log.serialize("main"), machine.config.audit_key, machine.config.sealed.audit_key, *files]
        assert files and not any(key in each for each in held)


@pytest.mark.parametrize("nodes", [3, 4, 5])
def test_any_majority_has_the_key_after_a_power_cut_at_the_first_overwrite(nodes):
    @simulated(nodes=nodes)
    async def run(shop):
        await shop.store(record("ticket", "text", who="ada"))
        await reach("a folder to lose the key", lambda: len(holders(shop)) < nodes, 0.001)
        names = sorted(shop.world.machines, key=lambda name: name in holders(shop))
        shop.lose(*names[nodes // 2 + 1 :])
        restart(shop, *names[: nodes // 2 + 1])
        assert (
            await shop.erase("ada")
            == shop.world.digests.of(shop.world.digests.tenant(shop.name), "subject", "ada").hex()
        )

    run()


@pytest.mark.parametrize("shape", [{"nodes": 1}, {"encrypt": False}], ids=str)
def test_the_key_stays_in_a_folder_that_would_gain_nothing(shape):
    @simulated(**shape)
    async def run(shop):
        await shop.store(record("ticket", "text", who="ada"))
        await asyncio.sleep(30)
        assert holders(shop) == list(shop.world.machines)

    run()


@simulated(nodes=1)
async def test_the_key_outlasts_growth_and_the_removal_of_its_founder(shop):
    await shop.store(record("ticket", "text", who="ada"))
    for _ in range(3):
        (await shop.admit()).start()
    await reach("the founder's folder to lose the key", lambda: not holders(shop))
    await shop.ask("remove_node", id="n1")
    await reach("the founder to leave", lambda: "n1" in shop.world.etcd.state.admissions.withdrawn)
    shop.lose("n1")
    restart(shop, "n2", "n3", "n4")
    assert await erases_the_ticket(shop)


@simulated()
async def test_one_running_node_deals_the_key_again_when_every_share_is_lost(shop):
    await stored_and_sealed(shop)
    lose_shares(shop, "n1", "n2", "n3")
    restart(shop, "n1", "n2")
    assert await shop.through("n1").has_text("ticket", "text")
    restart(shop, "n1", "n2", "n3")
    assert await erases_the_ticket(shop)


@simulated()
async def test_the_recovery_key_gives_back_a_key_that_no_node_has(shop):
    await stored_and_sealed(shop)
    lose_shares(shop, "n1", "n2", "n3")
    restart(shop, "n1", "n2", "n3")

    async def is_reported():
        return any("efface cluster unlock" in problem for problem in (await shop.ask("cluster")).problems)

    assert await within(60, is_reported)
    with pytest.raises(Unavailable, match="audit key"):
        await shop.once("get_record", id="ticket")
    with pytest.raises(Refused):
        await shop.ask("take_key", OpenedKey("00" * 32))
    sealed = bytes.fromhex((await shop.ask("sealed_key")).audit_key)
    await shop.ask("take_key", OpenedKey(audit_key.unseal(sealed, shop.world.recovery_key).hex()))
    assert await shop.has_text("ticket", "text")
    await shop.settle()
    restart(shop, "n1", "n2", "n3")
    assert await erases_the_ticket(shop)


@simulated()
async def test_a_folder_that_cannot_be_written_is_reported_and_its_node_serves(shop):
    def refuse():
        raise OSError(errno.EROFS, "Read-only file system")

    async def is_reported():
        return any("still holds the audit key" in warning for warning in (await shop.ask("cluster")).warnings)

    await stored_and_sealed(shop)
    machine = shop.world.machines["n3"]
    machine.config, machine.seal_audit_key = replace(machine.config, audit_key=shop.world.config.audit_key), refuse
    restart(shop, "n3")
    assert await within(30, is_reported) and await shop.through("n3").has_text("ticket", "text")
    del machine.seal_audit_key
    machine.kill()
    machine.start()
    assert await within(30, lambda: not holders(shop))
