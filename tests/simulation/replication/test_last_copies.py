"""When the disks of a write are old, empty or down, the shard waits or is shown as lost wherever the log can tell."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.cluster.control.reloads import is_emptied
from efface.cluster.etcd.calls import Standing
from efface.cluster.keys import replica_keys
from tests.set_up import need
from tests.simulation.bundling import Backup
from tests.simulation.engine_faults import put_back, shards_of
from tests.simulation.plain import record
from tests.simulation.replication.test_unfilled_holders import hold_copies
from tests.simulation.scenarios import NEVER_S, delay, is_a
from tests.simulation.scripted import (
    losing_writes,
    reach,
    simulated,
    waiting_for_operator,
    within,
    without_interim_snapshots,
)

WITH_ADA = s.Record("ticket", ["ada"], [s.Chunk("word")])


async def whole_answers(shop, for_s=30):
    answers = set()
    for _ in range(for_s * 4):
        found = await attempt(shop.once("search", s.Search(text="word")))
        if found and not found.partial:
            answers.add(tuple(sorted(hit.record or hit.artifact for hit in found.hits)))
        await asyncio.sleep(0.25)
    return answers


async def lose_the_third(shop):
    """Returns the machines of the two whole replicas, of the one that is away, and of its unfilled spare."""
    await shop.store(record("early", "word"), record("ticket", "word"))
    first, second, away = (shop.world.machines[name] for name in shop.shards[0].in_sync)
    hold_copies(shop, first.name, second.name)
    away.kill(power=True)
    await reach("a spare", lambda: shop.shards[0].joining and len(shop.shards[0].trusted) == 2)
    return first, second, away, shop.world.machines[shop.shards[0].joining[0]]


def kill(*machines):
    for machine in machines:
        machine.kill(power=True)


def start(*machines):
    for machine in machines:
        machine.start()


@waiting_for_operator()
@pytest.mark.parametrize("backup", ["old too", "emptied", "down"])
@pytest.mark.parametrize("is_erased_first", [True, False])
@simulated(nodes=9, evict_after_s=3600.0)
async def test_an_old_primary_that_lacks_a_logged_subject_waits_for_a_disk_that_has_it(shop, is_erased_first, backup):
    first, second, away, spare = await lose_the_third(shop)
    copies = [shards_of(machine, manifests=True) for machine in (first, second)]
    await shop.store(record("late", "word"), WITH_ADA)
    if is_erased_first:
        await shop.erase("ada")
    kill(first, second, spare)
    shop.world.wires.taps.clear()
    put_back(first, copies[0])
    first.start()
    if backup != "down":
        put_back(second, copies[1] if backup == "old too" else {})
        second.start()
    assert not await whole_answers(shop)
    erasure = await shop.erase("ada")
    start(second, away, spare)
    assert await whole_answers(shop) == {("early", "late")}
    await shop.certificate(erasure)


@simulated(nodes=7, evict_after_s=3600.0)
async def test_a_merge_of_partial_replicas_on_an_old_spare_that_lacks_a_logged_subject_waits(shop):
    first, second, away, spare = await lose_the_third(shop)
    await shop.store(record("between", "other"))
    copy = shards_of(spare, manifests=True)
    await shop.store(WITH_ADA)
    await shop.erase("ada")
    kill(first, second, spare)
    shop.world.wires.taps.clear()
    put_back(spare, copy)
    start(away, spare)
    assert not await whole_answers(shop)
    need(spare.name in shop.shards[0].suspect, "a regrouping")
    first.start()
    assert await whole_answers(shop) == {("early",)}
    second.start()


@simulated(nodes=3)
async def test_a_bare_majority_whose_old_disk_lacks_a_logged_subject_waits_for_the_third_node(shop):
    await shop.store(record("early", "word"), record("ticket", "word"))
    old, behind, whole = map(shop.world.machines.get, shop.shards[0].members)
    behind.kill()
    await shop.store(record("missed", "word"))
    backup = Backup(shop.world)
    await shop.store(WITH_ADA)
    kill(old, whole)
    old.disk, old.databases = backup.images[old.name]
    old.standing = behind.standing = Standing(unvouched=True)
    start(old, behind)
    erasure = await shop.erase("ada")
    assert not await whole_answers(shop)
    whole.start()
    assert await whole_answers(shop) == {("early", "missed")}
    await shop.certificate(erasure)


@simulated(nodes=5)
async def test_a_current_replica_whose_records_have_logged_subjects_answers_alone(shop):
    await shop.store(record("early", "word"), record("ticket", "word"), record("deleted", "word"))
    await shop.store(WITH_ADA, record("deleted", "word", who="bob"))
    await shop.ask("write_records", s.WriteRecords([s.Record("deleted", deleted=True)]))
    last, *others = map(shop.world.machines.get, shop.shards[0].members)
    kill(last, *others)
    last.start()
    assert await whole_answers(shop) == {("early", "ticket")}
    start(*others)


@simulated(nodes=3)
async def test_a_shard_whose_every_disk_lacks_a_logged_subject_is_lost_and_regains_it_when_given_up(shop):
    await shop.store(record("early", "word"), record("ticket", "word"))
    copies = {machine: shards_of(machine, manifests=True) for machine in shop.world.machines.values()}
    await shop.store(WITH_ADA)
    kill(*copies)
    for machine, copy in copies.items():
        put_back(machine, copy)
    start(*copies)
    await shop.erase("ada")
    assert not await whole_answers(shop)
    await shop.give_up_first_shard()
    assert await shop.found("word") == ["early"]


@simulated(nodes=3, shards=2)
async def test_a_first_shard_whose_remote_record_lacks_a_logged_subject_serves_no_artifact_of_it(shop):
    await shop.store(*(record(f"r{number}", "other") for number in range(8)))
    await shop.spread(2)
    key = shop.world.digests.tenant(shop.name)
    tenant = shop.world.etcd.state.tenants[key]
    names = (f"r{number}" for number in range(8))
    name = next(n for n in names if tenant.shard_of(shop.world.digests.of(key, "record", n)) != tenant.shards[0])
    await shop.store(s.Artifact("note", "summary", [s.Parent(record=name)], text="word"))
    copies = {machine: shards_of(machine, manifests=True) for machine in shop.world.machines.values()}
    await shop.store(s.Record(name, ["ada"], [s.Chunk("other")]))
    await reach("the link to be settled", lambda: not shop.world.etcd.state.links[key].pending)
    kill(*copies)
    for machine, copy in copies.items():
        files = shards_of(machine, manifests=True)
        put_back(machine, files | {path: copy[path] for path in copy if str(tenant.shards[0]) in path.split("/")})
    start(*copies)
    await shop.erase("ada")
    await asyncio.sleep(20)
    assert not await attempt(shop.once("get_artifact", id="note"))
    await shop.give_up_first_shard()
    assert await shop.found("word") == []


@pytest.mark.parametrize("third", ["wanted replica", "spare that had lost its folder"])
@simulated(nodes=7, evict_after_s=3600.0)
async def test_old_replicas_are_compared_with_a_dropped_third_disk(shop, third):
    if third == "wanted replica":
        await shop.store(record("early", "word"), record("ticket", "word"))
        wanted = shop.shards[0].in_sync
        first, second, last = away = [shop.world.machines[name] for name in wanted]
        delay(shop.clients, NEVER_S, lambda _, to, call: is_a(call, "Probe") and to.node not in wanted)
        delay(shop.clients, NEVER_S, lambda _, to, call: is_a(call, "Fingerprints") and to.node == last.name)
        kill(last)
        await reach("a replica to be dropped", lambda: last.name not in shop.shards[0].members)
    else:
        first, second, *away, last = await lose_the_third(shop)
        kill(last)
        last.disk.remove_tree(replica_keys.FOLDER)
    last.start()
    await asyncio.sleep(1)
    await reach("a third disk", lambda: shop.shards[0].joining == (last.name,))
    copies = [shards_of(machine, manifests=True) for machine in (first, second)]
    await shop.store(record("late", "word"))
    need(shop.shards[0].joining == (last.name,), "the third disk to be unfilled")
    kill(last)
    await reach("the third disk to be dropped", lambda: last.name not in shop.shards[0].members, 0.01)
    kill(first, second)
    shop.world.wires.taps.clear()
    for machine, copy in zip((first, second), copies, strict=True):
        put_back(machine, copy)
        machine.start()
    await asyncio.sleep(10)
    start(last, *away)
    await shop.settle()
    assert await shop.found("word") == ["early", "late", "ticket"]


@losing_writes()
@without_interim_snapshots()
@pytest.mark.parametrize("revoked", ["spare", "replica"])
@simulated(nodes=7, evict_after_s=3600.0)
async def test_a_shard_is_lost_if_two_disks_of_a_write_are_emptied_and_the_third_is_revoked(shop, revoked):
    first, second, away, spare = await lose_the_third(shop)
    await shop.store(record("late", "word"))
    third = spare if revoked == "spare" else away
    kill(third)
    third.swap_disk()
    third.start()
    if revoked == "replica":  # its doubts would count it among those that have lost something, if it were taken on
        await reach("a revocation", lambda: shop.world.etcd.state.nodes[third.name].revoked_at, 0.0005)
        kill(third)
        await reach("its successor", lambda: set(shop.shards[0].joining) & set(shop.shards[0].wanted))
    else:
        await reach("a revocation", lambda: shop.world.etcd.state.nodes[third.name].incarnation > 1)
    kill(first, second)
    shop.world.wires.taps.clear()
    for machine in first, second:
        machine.disk.remove_tree(replica_keys.FOLDER)
    start(first, second, away)
    assert not await whole_answers(shop)
    assert is_emptied(shop.world.etcd.state, 0)
    await shop.give_up_first_shard()
    assert await shop.found("word") == (["early", "ticket"] if revoked == "spare" else ["late"])


@simulated(nodes=7, evict_after_s=3600.0)
async def test_a_merge_of_partial_replicas_whose_spare_loses_its_folder_waits_for_a_whole_replica(shop):
    first, second, away, spare = await lose_the_third(shop)
    await shop.store(record("late", "word"))
    kill(first, second)
    away.start()
    await reach("a regrouping", lambda: spare.name in shop.shards[0].suspect, 0.0005)
    kill(spare)
    spare.disk.remove_tree(replica_keys.FOLDER)
    shop.world.wires.taps.clear()
    spare.start()
    assert not await whole_answers(shop)
    assert is_emptied(shop.world.etcd.state, 0)
    first.start()
    assert await within(60, lambda: shop.shards[0].trusted)
    assert await shop.found("word") == ["early", "late", "ticket"]
    second.start()


@simulated(nodes=7, evict_after_s=3600.0)
async def test_two_old_disks_do_not_overwrite_a_replica_that_was_dropped_while_in_sync(shop):
    await shop.store(record("early", "word"))
    *others, third = map(shop.world.machines.get, shop.shards[0].in_sync)
    copies = {machine: shards_of(machine, manifests=True) for machine in others}
    await shop.store(record("late", "word"), record("early", "edited word"))
    kill(third)
    await reach("it to be dropped", lambda: third.name not in shop.shards[0].members, 0.01)
    kill(*others)
    for machine, copy in copies.items():
        put_back(machine, copy)
        machine.start()
    await asyncio.sleep(10)
    third.start()
    await shop.settle()
    assert (await shop.found("word"), await shop.found("edited")) == (["early", "late"], ["early"])
