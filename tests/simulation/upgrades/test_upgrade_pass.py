"""What an earlier release has left behind is mended by one pass, with no step by the operator."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.config import shared
from efface.bundle.stores.objects import ArchiveError
from efface.bundle.tail import Bundle
from efface.cluster.control import commands as c
from efface.cluster.etcd.calls import Standing
from efface.cluster.etcd.rollback_counters import LEAP
from efface.cluster.keys.data_key import DataKeyHolder
from efface.erasure.custodian import NodeCustodian
from efface.snapshots.restore import restoration
from efface.upgrade import passes, replicas
from tests.set_up import need
from tests.simulation import inspection
from tests.simulation.archive import words_in_snapshots
from tests.simulation.archive_faults import flip
from tests.simulation.bundling import Backup
from tests.simulation.earlier import founded_by, start_this_release, upgrade
from tests.simulation.folders import restore_folders
from tests.simulation.plain import record
from tests.simulation.scripted import losing_writes, reach, simulated, within, without_interim_snapshots
from tests.simulation.spreading.test_given_up_moves import NAMES, give_up, held_by
from tests.simulation.spreading.test_stray_records import rebuild_as_an_earlier_release
from tests.simulation.words import make_word


def logged(shop) -> Counter:
    return Counter(type(command) for raw in shop.world.etcd.entries.raw for command in c.decode(raw).commands)


@simulated()
async def test_a_new_cluster_has_no_pass(shop):
    await shop.store(record("r", "text"))
    await asyncio.sleep(10)
    assert not logged(shop)[c.Upgraded]


@founded_by(3)
async def test_a_cluster_of_the_last_release_has_nothing_to_mend_and_no_second_pass(shop):
    await shop.store(replace(record("r", "text"), subjects=["ada", "bob"]))
    await upgrade(shop)
    await asyncio.sleep(5)
    before = logged(shop)
    start_this_release(shop)
    await shop.certificate(await shop.erase("ada"))
    assert not before[c.LogSubjects] and not before[c.ShardUpgraded]
    assert all(logged(shop)[kind] == before[kind] for kind in (c.Upgraded, c.UpgradeEnded))


# Subjects that no log had


async def gain_after_a_snapshot(shop):
    await shop.store(record("other", "text", who="bob"), *(record(name, "secret", who="bob") for name in NAMES))
    earlier = await shop.snapshot()
    await shop.store(*(record(name, "secret", who="lin") for name in NAMES))
    return earlier


async def check_restore(shop, earlier):
    async def is_whole():
        reply = await shop.ask("search", s.Search(text="secret", k=1000))
        assert reply.partial or sorted(hit.record or hit.artifact for hit in reply.hits) == sorted(NAMES)
        return not reply.partial

    await shop.restore(earlier)
    assert await within(5, is_whole, 0.01)
    assert await shop.found("secret") == sorted(NAMES)
    await shop.certificate(await shop.erase("lin"))
    assert not await shop.found("secret") and await shop.has_text("other", "text")


@founded_by(1)
async def test_a_restore_keeps_a_person_whom_a_record_gained_under_an_earlier_release(shop):
    earlier = await gain_after_a_snapshot(shop)
    await upgrade(shop)
    await asyncio.sleep(10)
    await check_restore(shop, earlier)


@founded_by(1)
async def test_a_restore_finishes_an_erasure_that_was_open_at_the_upgrade(shop):
    earlier = await gain_after_a_snapshot(shop)
    with patch.object(NodeCustodian, "_due", lambda _: False):
        erasure = await shop.erase("lin")
        await upgrade(shop)
        await asyncio.sleep(10)
        await shop.restore(earlier)
    await shop.certificate(erasure)
    assert not await shop.found("secret") and await shop.has_text("other", "text")


@founded_by(1)
async def test_old_folders_keep_a_person_whom_a_record_gained_just_before_the_upgrade(shop):
    await shop.store(record("r", "secret", who="bob"))
    backup = Backup(shop.world)
    await shop.store(record("r", "secret", who="lin"))
    await upgrade(shop)
    await asyncio.sleep(10)
    await restore_folders(shop, backup)
    assert await shop.found("secret")
    await shop.certificate(await shop.erase("lin"))
    assert not await shop.found("secret")


@founded_by(1, nodes=7, evict_after_s=5.0)
async def test_a_give_up_keeps_a_person_whom_a_record_gained_under_an_earlier_release(shop):
    await gain_after_a_snapshot(shop)
    await upgrade(shop)
    await (other := shop.other("other")).store(record("r", "text"))
    later, folder = await shop.snapshot(), shop.world.digests.tenant(other.name).hex()
    for name in [name for name in shop.archive.objects if folder in name]:
        flip(shop.archive, name, 100)
    await reach("the damage to be found", lambda: shop.world.etcd.state.snapshots.by_id[later].damage)
    shop.lose(*shop.shards[0].members)
    await shop.give_up_first_shard()
    await reach("the shard to serve", lambda: shop.has_text("other", "text"))
    await shop.certificate(await shop.erase("lin"))
    assert not await shop.found("secret")


@pytest.mark.parametrize("is_spreading", [False, True])
@founded_by(1, shards=3)
async def test_the_pass_goes_on_through_power_cuts_and_a_spread(shop, is_spreading):
    async def log_slowly(primary, slice_):
        await asyncio.sleep(3)
        await log_slice(primary, slice_)

    world, log_slice = shop.world, replicas._log_slice
    earlier, replicas._log_slice = await gain_after_a_snapshot(shop), log_slowly
    start_this_release(shop)
    if is_spreading:
        await shop.ask("put_tenant", s.TenantSettings(3))
    await reach("the pass to begin", lambda: world.etcd.state.upgrade.began_at, 0.01)
    for _ in range(4):
        await asyncio.sleep(2)
        need(world.etcd.state.upgrade.is_running, "a cut within the pass")
        for machine in world.machines.values():
            machine.kill(power=True)
            machine.start()
    await reach("the pass to end", lambda: world.etcd.state.upgrade.ended_at and not world.etcd.state.spreading)
    await asyncio.sleep(10)
    await check_restore(shop, earlier)


@founded_by(1, nodes=9, shards=3, evict_after_s=5.0)
async def test_a_lost_shard_holds_up_no_other_tenant_of_a_cluster_that_an_earlier_release_founded(shop):
    await shop.store(*(record(name, "text", who=name) for name in NAMES))
    await shop.snapshot()
    await upgrade(shop)
    await shop.spread(2)
    for neighbour in (others := [shop.other(f"t{number}") for number in range(3)]):
        await neighbour.store(record("r", "text", who="ann"))
    neighbour, *_ = need([each for each in others if each.shards[0] == shop.shards[0]], "a neighbour")
    need(set(shop.shards[0].holders).isdisjoint(shop.shards[1].holders), "shards apart")
    shop.lose(*shop.shards[1].holders)
    await shop.erase(NAMES[0])
    status = await neighbour.status_after(90, await neighbour.erase("ann"))
    assert status.state == "complete", status.waiting_on


# Moved records that a rebuild put back


@losing_writes()
@pytest.mark.parametrize("is_erased_before", [False, True])
@founded_by(2, nodes=9, shards=3, evict_after_s=5.0)
async def test_an_erasure_reaches_the_moved_records_that_an_earlier_release_has_rebuilt(shop, is_erased_before):
    await shop.store(*(record(name, "canary") for name in NAMES))
    await shop.spread(2)
    earlier = await shop.snapshot()
    await shop.spread(3)
    shop.lose(*shop.shards[1].holders)
    await give_up(shop, 1)
    await rebuild_as_an_earlier_release(shop, earlier)
    await shop.store(*(record(name, "canary", who="lin") for name in held_by(shop, 2)))
    if is_erased_before:
        await shop.certificate(await shop.erase("lin"))
    await upgrade(shop)
    await shop.certificate(await shop.erase("lin"))
    assert await shop.found("canary") == sorted(held_by(shop, 0) + held_by(shop, 1))


@losing_writes()
@founded_by(2, nodes=9, shards=3, evict_after_s=5.0)
async def test_the_snapshots_lose_such_records_of_a_person_who_was_erased_before_the_upgrade(shop):
    words = {name: make_word("c", number) for number, name in enumerate(NAMES)}
    with without_interim_snapshots():  # which that release did not take
        await shop.store(*(record(name, words[name]) for name in NAMES))
        await shop.spread(2)
        earlier = await shop.snapshot()
        await shop.spread(3)
        shop.lose(*shop.shards[1].holders)
        await give_up(shop, 1)
        await rebuild_as_an_earlier_release(shop, earlier)
        await shop.store(*(record(name, words[name], who="lin") for name in held_by(shop, 2)))
        await shop.certificate(await shop.erase("lin"))
        await shop.snapshot()
    hers = {words[name] for name in held_by(shop, 2)}
    need(hers & await words_in_snapshots(shop.world), "her records in a snapshot")
    await upgrade(shop)
    await reach("the snapshots to be purged", lambda: not shop.world.etcd.state.upgrade.unpurged_shards)
    assert (await words_in_snapshots(shop.world, unshown=True)) & {*words.values()} == {*words.values()} - hers


# Disks that were swapped


async def swap_disk(shop, name):
    machine = shop.world.machines[name]
    machine.kill()
    taken_out = machine.disk
    machine.swap_disk()
    machine.start()
    await reach("the new disk to be noted", lambda: machine.disk_is_current)
    await shop.settle()
    return taken_out


@pytest.mark.parametrize("names", [["n1"], ["n1", "n3"]], ids=["one", "two"])
@founded_by(1)
async def test_a_disk_that_was_swapped_under_the_first_release_cannot_be_read_after_an_erasure(shop, names):
    machines = shop.world.machines
    await shop.store(record("r", word := make_word("c", 1), who="ada"), record("kept", "text"))
    taken_out = {machines[name]: await swap_disk(shop, name) for name in names}
    start_this_release(shop)
    assert "abandoned" not in {outcome for _, outcome in await shop.outcomes(await shop.erase("ada"))}
    for machine, disk in taken_out.items():
        others = [other for other in machines.values() if other is not machine]
        assert not inspection.remains_on([disk], machine, [word], others)

    await shop.settle()
    start_this_release(shop)
    await asyncio.sleep(60)
    nodes = shop.world.etcd.state.nodes
    assert {name: nodes[name].incarnation for name in machines} == {name: 1 + (name in names) for name in machines}
    assert await shop.has_text("kept", "text") and shop.world.etcd.state.upgrade.ended_at


@founded_by(1, nodes=2)
async def test_two_nodes_list_a_swapped_disk_as_abandoned_until_a_third_lets_its_key_be_rotated(shop):
    await shop.store(record("a", "text", who="ada"), record("b", "text", who="bob"))
    await swap_disk(shop, "n2")
    start_this_release(shop)
    assert {("n2", "verified"), ("n2", "abandoned")} <= await shop.outcomes(await shop.erase("ada"))
    (await shop.admit()).start()
    await reach("the rotation", lambda: shop.world.etcd.state.nodes["n2"].incarnation == 2)
    assert ("n2", "abandoned") not in await shop.outcomes(await shop.erase("bob"))


@founded_by(1, evict_after_s=90.0)
async def test_erasures_wait_for_a_swapped_disk_s_key_no_longer_than_for_a_node(shop):
    await shop.store(record("a", "text", who="ada"))
    await swap_disk(shop, "n1")
    with patch.object(DataKeyHolder, "_may_rotate", lambda *_: False):
        start_this_release(shop)
        status = await shop.status_after(60, erasure := await shop.erase("ada"))
        assert [(each.name, "swapped" in each.reason) for each in status.waiting_on] == [("n1", True)]
        assert ("n1", "abandoned") in await shop.outcomes(erasure)


# Starts on the operator's word


@pytest.mark.parametrize("is_erased_before", [False, True])
@founded_by(2)
async def test_folders_that_an_earlier_release_trusted_regain_their_subjects(shop, is_erased_before):
    await shop.store(record("r", "secret", who="bob"), record("other", "text", who="bob"))
    backup = Backup(shop.world)
    await shop.store(record("r", "secret", who="lin"))
    for name, machine in shop.world.machines.items():  # the old replicas, and the log that the bundle gave them
        machine.kill()
        machine.disk, machine.standing = backup.images[name][0], Standing(unvouched=True)
        machine.start()
    await shop.settle()
    need("lin" not in (await shop.ask("get_record", id="r")).subjects, "a record without the person")
    if is_erased_before:
        await shop.certificate(await shop.erase("lin"))
    await upgrade(shop)
    await shop.certificate(await shop.erase("lin"))
    assert not await shop.found("secret") and await shop.has_text("other", "text")


async def log_subject(shop, name: str, person: str) -> None:
    digests = shop.world.digests
    tenant = digests.tenant(shop.name)
    gained = {digests.of(tenant, "record", name): digests.of(tenant, "subject", person)}
    _, service = shop.world.machines["n1"].services[0]
    await service.follower.propose(c.LogSubjects(tenant, gained))


async def change_disk(shop, name):
    (machine := shop.world.machines[name]).kill()
    machine.swap_disk()
    machine.start()
    await reach("the new disk to be logged", lambda: machine.disk_is_current)
    await shop.settle()


async def fail_a_write_and_start_unvouched(shop):
    await shop.store(record("r", "text", who="bob"))
    await log_subject(shop, "r", "lin")  # as a write does before it fails
    for machine in shop.world.machines.values():
        machine.kill()
        machine.standing = Standing(unvouched=True)
        machine.start()
    await shop.settle()


async def erasure_takes_record_after_unvouched_start(shop, leaps: int) -> bool:
    """One node's rollback counter has leapt so often."""
    await fail_a_write_and_start_unvouched(shop)
    for name, machine in shop.world.machines.items():  # the starts that log the rollback counters
        machine.kill()
        machine.standing = Standing(rollback_counter=(leaps if name == "n3" else 1) * LEAP + 100)
        machine.start()
    await shop.settle()
    await upgrade(shop)
    await shop.certificate(await shop.erase("lin"))
    return not await shop.found("text")


@pytest.mark.parametrize("was_trusted", [False, True])
@founded_by(2)
async def test_a_subject_that_no_record_has_counts_only_after_a_start_on_the_operators_word(shop, was_trusted):
    assert await erasure_takes_record_after_unvouched_start(shop, 1 + was_trusted) == was_trusted


@pytest.mark.parametrize("was_trusted", [False, True])
@founded_by(2)
async def test_that_holds_though_a_node_of_the_bare_majority_once_changed_its_disk(shop, was_trusted):
    await change_disk(shop, "n3")
    assert await erasure_takes_record_after_unvouched_start(shop, 2 + was_trusted) == was_trusted


@pytest.mark.parametrize("had_changed_disk", [False, True])
@founded_by(2, encrypt=False)
async def test_a_start_on_the_operators_word_counts_where_the_log_shows_no_change_of_disk(shop, had_changed_disk):
    if had_changed_disk:
        await change_disk(shop, "n3")
    assert await erasure_takes_record_after_unvouched_start(shop, 2 + had_changed_disk)


@founded_by(2, encrypt=False)
async def test_a_failed_subject_takes_no_record_without_encryption_if_no_disk_has_changed(shop):
    assert not await erasure_takes_record_after_unvouched_start(shop, leaps=1)


@pytest.mark.parametrize("was_trusted", [False, True])
@founded_by(2)
async def test_that_holds_though_the_log_lacks_the_rollback_counter_of_a_node_that_is_away(shop, was_trusted):
    await fail_a_write_and_start_unvouched(shop)
    for machine in shop.world.machines.values():
        machine.kill()
    rollback_counters = {name: (1 + (was_trusted and name == "n3")) * LEAP + 100 for name in shop.world.machines}
    await (bundle := Bundle.of(shop.world.config, shop.bundle)).swap(
        replace(await bundle.require(), rollback_counters=rollback_counters)
    )
    start_this_release(shop)
    for name, machine in shop.world.machines.items():
        if name == "n3":
            await asyncio.sleep(passes.STRAGGLERS_S)
            await reach("the pass to begin", lambda: shop.world.etcd.state.upgrade.began_at)
        machine.standing = Standing(rollback_counter=rollback_counters[name])
        machine.start()
    await shop.settle()
    await shop.certificate(await shop.erase("lin"))
    assert bool(await shop.found("text")) != was_trusted


@pytest.mark.parametrize("is_erased_before", [False, True])
@founded_by(2)
async def test_they_also_regain_the_subjects_that_a_forked_log_got_only_after_that_start(shop, is_erased_before):
    """1d888f0 logged the start first, and then copied from the bundle what the folders' log lacked."""
    await shop.store(record("r", "secret", who="bob"), record("other", "text", who="bob"))
    for machine in shop.world.machines.values():
        machine.kill()
        machine.standing = Standing(unvouched=True)
        machine.start()
    await shop.settle()
    await log_subject(shop, "r", "lin")
    await shop.certificate(await shop.erase("lin" if is_erased_before else "nobody"))
    need(await shop.found("secret"), "a record without the person")
    await log_subject(shop, "other", "lou")  # of a write that failed, and the bundle had the start by then
    await upgrade(shop)
    for person in "lin", "lou":
        await shop.certificate(await shop.erase(person))
    assert not await shop.found("secret") and await shop.has_text("other", "text")


@founded_by(2)
async def test_the_snapshots_lose_a_record_that_the_pass_finds_to_be_of_an_erased_person(shop):
    await shop.store(record("r", secret := make_word("c", 1), who="bob"), record("other", kept := make_word("c", 2)))
    backup = Backup(shop.world)
    await shop.store(record("r", secret, who="lin"))
    for name, machine in shop.world.machines.items():
        machine.kill()
        machine.disk, machine.standing = backup.images[name][0], Standing(unvouched=True)
        machine.start()
    await shop.settle()
    await shop.certificate(await shop.erase("lin"))
    await shop.snapshot()
    need(secret in await words_in_snapshots(shop.world), "her record in a snapshot")
    await upgrade(shop)
    await reach("the snapshots to be purged", lambda: not shop.world.etcd.state.upgrade.unpurged_shards)
    assert (await words_in_snapshots(shop.world, unshown=True)) & {secret, kept} == {kept}


# Sealed snapshots that counted as plain


@pytest.mark.parametrize("encrypt", [True, False])
def test_versioning_holds_up_erasures_only_if_a_restore_of_an_earlier_release_inherited_plain_files(encrypt):
    def without_encrypt(config, in_file=shared.in_file):
        return {name: value for name, value in in_file(config).items() if name != "encrypt"}

    async def keeps_versions(_):
        raise ArchiveError("it keeps old versions")

    async def cannot_tell(_):
        return False

    @founded_by(2, encrypt=encrypt)
    async def script(shop):
        await shop.store(record("a", "text", who="ada"), record("b", "text"))
        taken = await shop.snapshot()
        shop.configure(encrypt=True)
        await shop.restore(taken)
        await shop.settle()
        need(shop.world.etcd.state.snapshots.inherits_plain, "snapshots that count as plain")
        await upgrade(shop)
        shop.archive.require_no_history = keeps_versions
        status = await shop.status_after(60, await shop.erase("ada"))
        assert (status.state == "complete") == encrypt, status.waiting_on

    with (
        patch.object(shared, "in_file", without_encrypt),
        patch.object(restoration, "_has_only_sealed_files", cannot_tell),
    ):
        script()
