"""Old folders that an earlier release trusted lack the subjects that their records have gained since."""

import asyncio
import contextlib
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from efface.cluster.etcd.calls import Standing
from efface.shard import restore_subjects
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.bundling import Backup
from tests.simulation.earlier import entries_of, without_recovery_records
from tests.simulation.plain import record
from tests.simulation.proof.test_bystanders import NOTHING, restart, trust_old_folders
from tests.simulation.proof.test_counts import no_purge, told
from tests.simulation.restores.test_folder_erasures import HERS, OTHERS, gain_after_a_backup
from tests.simulation.restores.test_refused_subjects import log_unstored
from tests.simulation.scripted import reach, simulated, within


async def check_only_hers_are_gone(shop, erasure):
    for _ in "blocked", "complete":
        for node in shop.world.machines:
            assert await shop.through(node).found("secret plain") == OTHERS
        await shop.certificate(erasure)
    assert not any(inspection.remains(machine, ["secret"]) for machine in shop.world.machines.values())


@pytest.mark.parametrize("is_open", [False, True])
@pytest.mark.parametrize(("nodes", "shards"), [(1, 1), (3, 1), (3, 2)])
@without_recovery_records
def test_an_erasure_takes_the_records_that_gained_its_person_after_the_backup(nodes, shards, is_open):
    @simulated(nodes=nodes, shards=2)
    async def run(shop):
        backup = await gain_after_a_backup(shop, shards)
        with no_purge():
            if is_open:
                await shop.erase("bob")
            trust_old_folders(shop, backup)
        if not is_open:
            await shop.settle()
            await restart(shop)
            await shop.settle()
            assert len(await shop.found("secret")) == 2 * len(HERS)
        erasure = await shop.erase("bob")
        await check_only_hers_are_gone(shop, erasure)
        assert await told(shop, erasure) == (True, 0 if is_open else len(HERS), is_open)
        await restart(shop)
        assert await shop.found("secret plain") == OTHERS
        await shop.erase("cy")
        assert await shop.found("plain") == []

    run()


@pytest.mark.parametrize("is_earlier", [False, True])
@simulated()
async def test_replicas_that_had_loaded_before_the_trusted_start_get_those_subjects_too(shop, is_earlier):
    """They have the same versions as the trusted one, so no comparison sends them anything.

    The shard counts as lost, unless an earlier release has logged the subjects: its entries prove no disk old.
    """
    with entries_of(3) if is_earlier else contextlib.nullcontext():
        backup, n1 = await gain_after_a_backup(shop), shop.world.machines["n1"]
    for machine in shop.world.machines.values():
        machine.kill(power=True)
        machine.disk, _ = backup.images[machine.name]
        machine.start()
    if is_earlier:
        await shop.settle()
        need(not (await shop.ask("lineage", s.LineageQuery(subject="bob"))).records, "replicas that lack him")
    else:
        assert not await within(30, lambda: shop.once("get_record", id=HERS[0]))
    n1.kill()
    n1.standing = Standing(was_trusted=True)
    n1.start()
    await reach("the trusted start", lambda: shop.world.etcd.state.losses.latest_at)
    if not is_earlier:
        assert not await within(30, lambda: shop.once("get_record", id=HERS[0]))
        await shop.give_up_first_shard()
    await shop.settle()
    await check_only_hers_are_gone(shop, await shop.erase("bob"))


@simulated()
async def test_a_replica_neither_answers_nor_signs_until_it_has_those_subjects(shop):
    backup = await gain_after_a_backup(shop)
    with mock.patch("efface.shard.restore_subjects._restore_slice", side_effect=Unavailable("held up")):
        trust_old_folders(shop, backup)
        erasure = await shop.erase("bob")
        waiting_on = (await shop.status_after(30, erasure)).waiting_on
        assert {each.name for each in waiting_on} >= {*shop.world.machines}
        assert not await attempt(shop.once("get_record", id=HERS[0]))
    await check_only_hers_are_gone(shop, erasure)


@pytest.mark.parametrize("is_current", [True, False])
@simulated()
async def test_a_complete_erasure_takes_no_record_that_a_failed_write_named_its_person_for(shop, is_current):
    await shop.store(record("r", "plain", who="ann"))
    await shop.snapshot()
    await log_unstored(shop.world, shop.name, "r", "bob")
    backup = None if is_current else Backup(shop.world)
    need(await told(shop, await shop.erase("bob")) == NOTHING, "an erasure that finds nothing")
    await shop.store(record("r", "plain again", who="ann"))
    for _ in range(2):
        trust_old_folders(shop, backup or Backup(shop.world))
        await shop.settle()
        for node in shop.world.machines:
            assert await shop.through(node).found("plain") == ["r"]
        backup = None
    assert await shop.is_stored(record("r", "once more", who="ann"))


@pytest.mark.parametrize("shards", [1, 2])
@without_recovery_records
@simulated(shards=2)
async def test_an_erasure_that_was_complete_before_the_trusted_start_keeps_the_records_that_it_took(shop, shards):
    backup = await gain_after_a_backup(shop, shards)
    await shop.certificate(erasure := await shop.erase("bob"))
    trust_old_folders(shop, backup)
    await shop.settle()
    await shop.certificate(await shop.erase("nobody"))
    await check_only_hers_are_gone(shop, erasure)


@simulated()
async def test_the_same_folders_bring_nobody_back_when_they_are_trusted_again(shop):
    """The other replicas are ready for the erasure before the primary, which logs what it has reached."""

    async def regain_last_at_the_primary(replica, slice_):
        if replica.env.node == replica.shard.primary:
            await asyncio.sleep(20)
        return await regain(replica, slice_)

    await shop.store(record("hers", "secret", who="ann"), record("other", "plain", who="ann"))
    await shop.snapshot()
    backup, again, regain = Backup(shop.world), Backup(shop.world), restore_subjects._restore_slice
    await shop.store(record("hers", "secret", who="bob"))
    with mock.patch.object(restore_subjects, "_restore_slice", regain_last_at_the_primary):
        trust_old_folders(shop, backup)
        await shop.certificate(await shop.erase("bob"))
    trust_old_folders(shop, again)
    await shop.settle()
    assert await shop.found("secret plain") == ["other"]


@without_recovery_records
@simulated()
async def test_newer_folders_bring_back_no_record_that_older_ones_lacked_at_its_persons_erasure(shop):
    await shop.store(record("other", "plain", who="ann"))
    await shop.snapshot()
    older = Backup(shop.world)
    await shop.store(record("hers", "secret", who="ann"))
    newer = Backup(shop.world)
    await shop.store(record("hers", "secret", who="bob"))
    trust_old_folders(shop, older)
    await shop.certificate(await shop.erase("bob"))
    trust_old_folders(shop, newer)
    await shop.settle()
    assert await shop.found("secret plain") == ["other"]


@without_recovery_records
@simulated(evict_after_s=30.0)
async def test_trusted_folders_bring_back_no_record_that_a_bare_majority_lacked_at_its_persons_erasure(shop):
    n1, n2, _ = shop.world.machines.values()
    await shop.store(record("other", "plain", who="ann"))
    await shop.snapshot()
    n2.kill()
    await shop.store(record("other", "plain", who="ann"))
    older = Backup(shop.world)
    await shop.store(record("hers", "secret", who="ann"))
    newer = Backup(shop.world)
    await shop.store(record("hers", "secret", who="bob"))
    shop.lose("n3")
    n1.kill(power=True)
    n1.disk, n1.databases = older.images["n1"]
    for machine in n1, n2:
        machine.standing = Standing(unvouched=True)
        machine.start()
    need(await shop.found("secret plain") == ["other"], "a majority that lacks the record")
    await shop.certificate(await shop.erase("bob"))
    for machine in n1, n2:
        machine.kill(power=True)
        machine.disk, machine.databases = newer.images[machine.name]
        machine.standing = Standing(was_trusted=True)
        machine.start()
    await reach("the trusted start", lambda: shop.world.etcd.state.losses.trusted_at)
    await shop.certificate(await shop.erase("nobody"))
    assert await shop.found("secret plain") == ["other"]


@simulated(nodes=6, shards=2)
async def test_a_replica_that_has_come_to_a_node_since_its_backup_does_not_pass_for_an_empty_one(shop):
    await shop.store(record("r", "text"))
    backup, machines, (leaving, *late) = Backup(shop.world), shop.world.machines, shop.shards[0].members
    await shop.ask("remove_node", id=leaving)
    await reach("the removal", lambda: shop.world.etcd.state.nodes[leaving].revoked_at)
    shop.lose(leaving)
    await shop.certificate(await shop.erase("nobody"))
    for machine in map(machines.get, late):
        machine.holds += 1
    trust_old_folders(shop, backup)
    await reach("the trusted start", lambda: shop.world.etcd.state.losses.trusted_at)

    async def is_missing():
        return await shop.once("get_record", id="r") is None

    assert not await within(30, is_missing)
    for machine in map(machines.get, late):
        machine.holds, machine.standing, machine.disk_is_current = machine.holds - 1, Standing(), False
        machine.start()
    assert await shop.has_text("r", "text")
