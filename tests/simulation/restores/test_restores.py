"""No restore takes back what a reply has shown. These are the traces of models/bundle.py and models/subjects.py."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.config.settings import ConfigError
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import DATABASE, LocalLog
from tests.simulation.bundling import bundle_away, bundle_store, copy_of_bundle
from tests.simulation.restores.test_refused_subjects import log_unstored
from tests.simulation.restoring import destroy, restore, restore_and_wait, take_snapshot
from tests.simulation.scenarios import TENANT, delay, is_a, scenario, summarise, write
from tests.simulation.settling import unwhole


async def send(clients, record: str, *subjects: str) -> str:
    return (await insist(lambda: clients.write([clients.draft(record, subjects)])))[0].status


def people(clients, count: int) -> list[str]:
    return [clients.history.word("u", TENANT) for _ in range(count)]


@scenario()
async def test_every_erasure_that_was_acknowledged_is_kept_and_no_status_goes_back(clients):
    world, records = clients.world, [await write(clients) for _ in range(40)]
    snapshot = await take_snapshot(clients)

    async def erase_and_follow(record: str) -> None:
        erasure = await clients.erase(record)
        while True:
            await clients.follow(erasure)
            await asyncio.sleep(0.005)

    async def begin(some: list[str]) -> None:
        for record in some:
            following.append(world.spawn(attempt(erase_and_follow(record))))
            await asyncio.sleep(0.02)

    following = []
    await begin(records[:35])
    with bundle_away(world):
        await begin(records[35:])
        await asyncio.sleep(1)
        destroy(world)
    await asyncio.gather(*following)
    acknowledged = {name: erasure for name, erasure in clients.history.erasures.items() if erasure.id}
    assert len(acknowledged) > 30
    await restore(clients, snapshot)
    for erasure in acknowledged.values():
        await insist(lambda erasure=erasure: clients.follow(erasure), 0.005)
    for record in acknowledged:
        assert not await insist(lambda record=record: clients.get_record(record))


async def lengthen_the_log(clients, entries: int) -> None:
    process, service = clients.world.machines["n1"].services[0]
    for _ in range(entries):
        await clients.world.loop.start(process, insist(service.follower.propose))


@scenario()
async def test_a_restore_copies_no_old_entry_to_the_control_store_and_a_later_node_gets_them_all(clients):
    """A page of the log ends long before the restore, so the new node at first knows only of lost voters."""
    world, erased, kept = clients.world, await write(clients), await write(clients)
    snapshot = await take_snapshot(clients)
    await clients.wait_complete(await clients.erase(erased))
    await lengthen_the_log(clients, 2100)
    destroy(world)
    await restore(clients, snapshot)
    appended, restored_at = [], world.etcd.state.position
    world.etcd.entries.on_append = lambda raw: appended.append(c.decode(raw).position)
    await world.until(lambda: unwhole(world), 120)
    assert appended[0] == restored_at

    member = world.member(7)
    await insist(lambda: clients.read("add_node", request=world.new_node(member)))
    world.add_machine(member).start()
    await world.until(lambda: unwhole(world), 120)
    assert LocalLog(world.machines["n7"].databases.open(DATABASE)).read(0) == world.etcd.entries.raw[:1000]
    assert await clients.get_record(kept, "n7")
    assert not await clients.get_record(erased, "n7")


@scenario()
async def test_the_lost_nodes_are_listed_also_for_a_tenant_that_the_bundle_never_heard_of(clients):
    """They may have taken its first writes in their last moments."""
    world, lost = clients.world, list(clients.world.machines)
    await write(clients)
    snapshot = await take_snapshot(clients)
    destroy(world)
    await restore_and_wait(clients, snapshot)
    blocked = await insist(lambda: world.ask("erase", tenant="unheard", request=s.Erase([s.Target(subject="u")])))
    await asyncio.sleep(5)
    listed = (await world.ask("certificate", id=blocked.erasures[0].id))["custodians"]
    assert [(one["name"], one["outcome"]) for one in listed] == [(name, "abandoned") for name in lost]


@scenario(bundle_lease_s=10.0)
async def test_an_old_cluster_that_thaws_after_a_restore_answers_nothing(clients):
    world, erased = clients.world, await write(clients)
    snapshot = await take_snapshot(clients)
    for machine in world.machines.values():
        machine.freeze()
    old = await restore_and_wait(clients, snapshot)
    await clients.wait_complete(await insist(lambda: clients.erase(erased)))
    for machine in old.world.machines.values():
        machine.thaw()
    for _ in range(100):
        assert not await attempt(old.search(TENANT))
        assert not await attempt(old.erase(people(clients, 1)[0]))
        assert not await attempt(old.write([clients.draft(clients.history.word("r", TENANT), people(clients, 1))]))
        await asyncio.sleep(0.2)
    assert any("taken over the recovery bundle" in note for note in world.notes)


@scenario()
async def test_a_living_cluster_that_is_taken_over_acknowledges_nothing_that_the_new_one_lacks(clients):
    world, records = clients.world, [await write(clients) for _ in range(120)]
    snapshot = await take_snapshot(clients)

    async def erase_all() -> None:
        for record in records:
            await attempt(clients.erase(record))
            await asyncio.sleep(0.03)

    old = await restore(clients, snapshot, meanwhile=world.spawn(erase_all()))
    assert not any([await attempt(old.search(TENANT, node)) for node in old.world.machines])
    assert 0 < sum(bool(erasure.id) for erasure in clients.history.erasures.values()) < len(records)
    for record in records:
        await insist(lambda record=record: clients.get_record(record))


@scenario()
async def test_a_new_cluster_acknowledges_no_erasure_while_the_old_one_s_last_look_lasts(clients):
    world, erased = clients.world, await write(clients)
    snapshot, logs = await take_snapshot(clients), [m.ends[Address(m.name, "log")] for m in world.machines.values()]

    async def look_no_more() -> None:
        while not (await copy_of_bundle(world).require()).generation:
            await asyncio.sleep(0.005)
        for end in logs:
            end.process.pauses += 1

    old = await restore(clients, snapshot, meanwhile=world.spawn(look_no_more()))
    await insist(lambda: clients.erase(erased))
    assert not any([await attempt(old.search(TENANT, node)) for node in old.world.machines])


@scenario(shards=2, purge_interval_s=60.0)
async def test_a_subject_that_was_added_after_the_snapshot_still_reaches_the_record(clients):
    world, (before, after) = clients.world, people(clients, 2)
    records = {(shard, who): await write(clients, shard) for shard in (0, 1) for who in (before, after)}
    summaries = [await summarise(clients, [record]) for record in records.values()]
    snapshot = await take_snapshot(clients)
    for (_, who), record in records.items():
        assert await send(clients, record, who) == "stored"
    await clients.erase(before)
    destroy(world)
    await restore_and_wait(clients, snapshot)
    assert [bool(await clients.get_record(record)) for record in records.values()] == [False, True] * 2
    await clients.wait_complete(await clients.erase(after))
    assert not any([await clients.get_artifact(summary) for summary in summaries])


@scenario()
async def test_writes_that_are_sent_again_after_a_restore_are_refused_as_before(clients):
    world, history, (ann, bob, cat) = clients.world, clients.history, people(clients, 3)
    await write(clients)
    snapshot = await take_snapshot(clients)
    added, left_out, alone, open_ = (history.word("r", TENANT) for _ in range(4))
    for record, lists in {added: [[bob], [bob, ann]], left_out: [[ann, bob], [bob]], alone: [[ann]]}.items():
        for subjects in lists:
            assert await send(clients, record, *subjects) == "stored"
    await clients.wait_complete(await clients.erase(ann))
    assert [await send(clients, open_, *subjects) for subjects in ([cat, bob], [bob])] == ["stored"] * 2
    await clients.erase(cat)
    destroy(world)
    await restore_and_wait(clients, snapshot)
    assert [await send(clients, record, bob) for record in (added, left_out, alone, open_)] == ["erased"] * 4
    assert await send(clients, history.word("r", TENANT), bob) == "stored"


@scenario(shards=2)
async def test_a_record_that_a_restore_left_dead_goes_from_the_snapshots_with_a_later_subject(clients):
    """An earlier release logged a person for a write that failed, and the restore cannot know that it failed."""
    world, (never, later) = clients.world, people(clients, 2)
    records = [await write(clients, shard) for shard in (0, 1)]
    await summarise(clients, records)
    snapshot = await take_snapshot(clients)
    for record in records:
        await log_unstored(world, TENANT, record, never)
        clients.history.records[record].perhaps_subjects[never] = None
    await clients.wait_complete(await clients.erase(never))
    assert [await send(clients, record, later) for record in records] == ["stored"] * 2
    destroy(world)
    await restore_and_wait(clients, snapshot)
    assert not any([await clients.get_record(record) for record in records])
    await clients.wait_complete(await clients.erase(later))


@scenario(shards=2)
async def test_a_record_that_only_a_newer_snapshot_has_goes_with_a_later_subject(clients):
    world, [later] = clients.world, people(clients, 1)
    kept = [await write(clients, shard) for shard in (0, 1)]
    older = await take_snapshot(clients)
    records = [await write(clients, shard) for shard in (0, 1)]
    await summarise(clients, [kept[0], records[1]])
    newer, _ = await take_snapshot(clients)
    assert [await send(clients, record, later) for record in records] == ["stored"] * 2
    destroy(world)
    await restore_and_wait(clients, older)
    assert world.etcd.state.snapshots.is_ready(newer)
    await clients.wait_complete(await clients.erase(later))


@scenario()
async def test_a_change_of_subjects_that_was_logged_and_not_stored_costs_no_bystander(clients):
    world, record, [other] = clients.world, await write(clients), people(clients, 1)
    await log_unstored(world, TENANT, record, other)
    await clients.wait_complete(await clients.erase(other))
    assert await clients.get_record(record)


@scenario(shards=2)
async def test_a_note_that_outlived_its_ticket_is_reached_through_the_ticket_s_new_subject(clients):
    world, [added] = clients.world, people(clients, 1)
    first, second = world.etcd.state.tenants[world.digests.tenant(TENANT)].shards
    for shard in first, second:
        await write(clients, shard)
    delay(clients, 1.5, lambda _, __, call: is_a(call, "SaveSlices") and call.brief.ticket.shard == first)
    taking = world.spawn(take_snapshot(clients))
    await asyncio.sleep(1.5)
    ticket = await write(clients, second)
    note = await summarise(clients, [ticket])
    snapshot = await taking
    destroy(world)
    await restore_and_wait(clients, snapshot)
    assert await clients.get_artifact(note) and not await clients.get_record(ticket)
    assert await send(clients, ticket, *clients.history.records[ticket].perhaps_subjects, added) == "stored"
    await clients.wait_complete(await clients.erase(added))
    assert not await clients.get_artifact(note)


@scenario()
async def test_a_revoked_token_stays_revoked(clients):
    world = clients.world
    await write(clients)
    token = await world.ask("create_token", request=s.NewToken("read"))
    snapshot = await take_snapshot(clients)
    await world.ask("revoke_token", id=token.id)
    destroy(world)
    await restore_and_wait(clients, snapshot)
    assert token.id in world.etcd.state.removed_tokens


@scenario()
async def test_an_old_bundle_is_refused_unless_a_surviving_log_makes_up_for_it(clients):
    world, store, record, [added] = clients.world, bundle_store(clients.world), await write(clients), people(clients, 1)
    snapshot = await take_snapshot(clients)
    await asyncio.sleep(3)
    older = dict(store.objects)
    assert await send(clients, record, added) == "stored"
    await clients.erase(added)
    await asyncio.sleep(12)
    surviving = world.machines["n2"].databases.after_kill()  # a power cut may take any of its last entries
    destroy(world)
    store.objects |= {name: data for name, data in older.items() if name == "tail"}
    with pytest.raises(ConfigError, match="old copy"):
        await restore(clients, snapshot)
    with pytest.raises(ConfigError, match="may be a copy"):
        await restore(clients, snapshot, logs := [LocalLog(surviving.open(DATABASE))])
    world.trusts_backups = True
    await restore_and_wait(clients, snapshot, logs)
    assert not await clients.get_record(record)


@scenario()
async def test_a_restore_unites_the_tombstones_of_a_log_that_has_forked(clients):
    world, record = clients.world, await write(clients)
    snapshot, tenant = await take_snapshot(clients), world.digests.tenant(TENANT)
    sealed, log = world.etcd.state.tenants[tenant].sealed_name, world.etcd.entries.raw[:-3]
    erase = c.Erase(tenant, sealed, world.digests.of(tenant, "record", record), b"\1", None, "admin")
    log.append(c.encode(c.Entry(c.FORMAT, len(log) + 1, c.link_of(log[-1]), 0, 0, [erase])))
    forked = LocalLog(world.machines["n1"].databases.open("forked"))
    forked.append([(c.decode(raw), raw) for raw in log])
    destroy(world)
    await restore_and_wait(clients, snapshot, [forked])
    assert await world.ask("get_erasure", id=erase.digests.hex())
    await clients.erase(record)
