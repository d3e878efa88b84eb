"""A running cluster and its recovery bundle. Most of these are traces of models/bundle.py."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt, insist
from efface.bundle import succession
from efface.bundle.stores.objects import ArchiveError, Conflict
from efface.bundle.tail import PARTS, Bundle
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Propose
from tests.simulation.archive import SlowStore
from tests.simulation.bundling import bundle_away, bundle_store, bundled, bundled_log, copy_of_bundle, do_without
from tests.simulation.faults import Faults
from tests.simulation.scenarios import TENANT, scenario, write


async def seconds(clients, work) -> float:
    began_s = clients.world.loop.now_s
    await work
    return clients.world.loop.now_s - began_s


async def restart_all(clients) -> None:
    for machine in clients.world.machines.values():
        machine.kill(power=True)
    for machine in clients.world.machines.values():
        machine.start()


async def serving(clients) -> list[str]:
    return [node for node in clients.world.machines if await attempt(clients.search(TENANT, node))]


@scenario()
async def test_no_reply_shows_an_erasure_that_the_bundle_lacks_and_searches_and_updates_go_on(clients):
    other = await write(clients)
    subjects = list(clients.history.records[other].subjects)
    world, earlier, record = clients.world, await write(clients), await write(clients)
    await clients.wait_complete(done := await clients.erase(earlier))
    digest = world.digests.of(world.digests.tenant(TENANT), "record", record)
    with bundle_away(world):
        for node in world.machines:  # all but the first are repeats
            with pytest.raises(Unavailable, match=r"in force.*recovery bundle cannot be reached"):
                await clients.erase(record, node)
            assert not await clients.get_record(record, node)
        for call, fields in ("get_erasure", {"id": digest.hex()}), ("list_erasures", {"request": s.ErasureQuery()}):
            with pytest.raises(Unavailable, match="recovery bundle"):
                await world.ask(call, **fields)
        [late] = await clients.write([clients.draft(record, [clients.history.word("u", TENANT)])])
        assert late.status == "unavailable"
        for _ in range(30):  # well past the time that a look lasts
            await asyncio.sleep(1)
            assert await seconds(clients, clients.write([clients.draft(other, subjects)])) < 0.1
            assert await serving(clients) == list(world.machines)
        assert len(clients.history.records[other].acknowledged) == 31
        with pytest.raises(Unavailable, match="recovery bundle"):
            await clients.write([clients.draft(clients.history.word("r", TENANT), subjects)])
        assert (await clients.follow(done)).state == "complete"
        cluster = await world.ask("cluster")
        assert not cluster.healthy and "does not answer" in " ".join(cluster.problems)
    await clients.erase(record)
    assert (await bundled(world, c.Erase))[-1].digests == digest
    await asyncio.sleep(8)
    assert (await world.ask("cluster")).healthy


@scenario()
async def test_a_preview_shows_an_erasure_only_once_the_bundle_holds_it(clients):
    async def erased(*subjects):
        reaches = await clients.world.ask("preview", "own", s.Preview([s.Target(name) for name in subjects]))
        return [reach.erased for reach in reaches.results]

    def erase(target):
        return attempt(clients.world.ask("erase", "own", s.Erase([target])))

    assert await erase(s.Target("ann"))
    with bundle_away(clients.world):
        assert not await erase(s.Target("bob"))
        assert await erased("ann", "cat") == [True, False]
        assert not await attempt(erased("ann", "bob"))
        assert not await erase(s.Target(everything=True))
        assert not await attempt(erased("cat"))
    assert await insist(lambda: erased("bob", "cat")) == [True, True]


@scenario(purge_interval_s=2.0)
async def test_a_later_state_is_shown_only_once_the_bundle_holds_it(clients):
    world, erasure = clients.world, await clients.erase(await write(clients))
    with bundle_away(world):
        await asyncio.sleep(5)
        assert any(isinstance(each, c.Receipted) for raw in world.etcd.entries.raw for each in c.decode(raw).commands)
        for node in world.machines:
            status = await clients.follow(erasure, node)
            assert status.state == "blocked" and "recovery bundle" in status.waiting_on[0].reason
    await clients.wait_complete(erasure)
    assert [step.state for step in (await clients.follow(erasure)).timeline][1:] == ["purging", "verifying", "complete"]


@scenario()
async def test_a_change_of_subjects_waits_for_the_bundle_and_holds_up_no_other_write(clients):
    world, history, record, other = clients.world, clients.history, await write(clients), await write(clients)
    added = history.word("u", TENANT)
    with bundle_away(world):
        for _ in range(2):  # the second finds its subjects in the log
            drafts = [clients.draft(record, [added]), clients.draft(other, list(history.records[other].subjects))]
            assert [result.status for result in await clients.write(drafts)] == ["unavailable", "stored"]
            assert added in (await clients.get_record(record)).subjects  # only the reply waits
    assert (await clients.write([clients.draft(record, [added])]))[0].status == "stored"
    for subjects in [added], list(history.records[record].subjects):
        await clients.write([clients.draft(record, subjects)])
    [logged] = await bundled(world, c.LogSubjects)
    assert list(map(len, logged.subjects.values())) == [32]


@scenario()
async def test_a_revocation_waits_for_the_bundle(clients):
    world = clients.world
    token = await world.ask("create_token", request=s.NewToken("read"))
    with bundle_away(world):
        for _ in range(2):
            with pytest.raises(Unavailable, match="recovery bundle"):
                await world.ask("revoke_token", id=token.id)


@scenario()
async def test_no_token_is_issued_and_no_setting_acknowledged_while_the_bundle_is_away(clients):
    world = clients.world
    with bundle_away(world):
        with pytest.raises(Unavailable, match=r"in force.*recovery bundle"):
            await world.ask("put_settings", request={"snapshot_keep": 30})
        with pytest.raises(Unavailable, match="recovery bundle"):
            await world.ask("create_token", request=s.NewToken("read"))
        assert len((await world.ask("list_tokens")).tokens) == 1


@scenario()
async def test_an_empty_mount_point_is_not_taken_for_the_bundle(clients):
    world, record = clients.world, await write(clients)
    with bundle_away(world, unmounted=True):
        await asyncio.sleep(30)
        with pytest.raises(Unavailable, match="missing"):
            await clients.erase(record)
        assert not world.machines["n1"].mounts[world.config.settings.bundle_path].objects


@scenario()
async def test_the_role_passes_on_from_a_node_that_cannot_write_or_whose_writes_hang(clients):
    world = clients.world
    with bundle_away(world, "n1"):
        assert await seconds(clients, clients.erase(await write(clients), "n1")) < 0.2
    hung = world.machines["n2"].mounts[world.config.settings.bundle_path] = SlowStore("hung", world.random)
    hung.get = hung.swap = lambda *_: asyncio.sleep(1e6)
    with bundle_away(world, "n1"):
        for node in world.machines:
            assert await seconds(clients, clients.erase(await write(clients), node)) < 1
            assert await seconds(clients, clients.erase(await write(clients), node)) < 0.1
        await asyncio.sleep(20)
        assert await serving(clients) == list(world.machines)
    world.machines["n2"].mounts.clear()


@scenario()
async def test_the_tail_advances_while_any_majority_lives(clients):
    world = clients.world
    bundle = Bundle.of(world.config, bundle_store(world))
    for _ in range(3):
        await asyncio.sleep(3)
        async with Faults(clients).down(world.machines[(await bundle.require()).writer]):
            await asyncio.sleep(0.1)
            assert await succession.advances(bundle)


@scenario()
async def test_a_swap_whose_answer_is_lost_or_that_loses_a_race_is_not_taken_for_done(clients):
    world, store = clients.world, bundle_store(clients.world)
    swap, failures = (
        store.swap,
        [(False, Conflict("bundle")), (True, ArchiveError("late")), (False, ArchiveError("no"))],
    )

    async def failing(name, data, tag):
        if not failures:
            return await swap(name, data, tag)
        lands, failure = failures.pop()
        if lands:
            await swap(name, data, tag)
        raise failure

    store.swap, spare = failing, list(failures)
    for count, failure in enumerate(spare, 1):
        record, failures[:] = await write(clients), [failure]
        await clients.erase(record)
        assert len(await bundled(world, c.Erase)) == count
    assert await serving(clients) == list(world.machines)


@scenario(shrunk=("TAIL_BYTES", "PART_BYTES"))
async def test_older_entries_move_to_few_parts_and_leave_nothing_behind(clients):
    world, store = clients.world, bundle_store(clients.world)
    written, write_part = [], Bundle.write_part
    Bundle.write_part = lambda bundle, entries, last: written.extend(entries) or write_part(bundle, entries, last)
    for _ in range(60):
        await clients.erase(await write(clients))
        assert (log := await bundled_log(world)) == world.etcd.entries.raw[: len(log)]
    await asyncio.sleep(10)
    tail = await copy_of_bundle(world).require()
    assert await bundled_log(world) == world.etcd.entries.raw
    assert sum(map(len, tail.entries)) <= 300 and len(tail.parts) < sum(part.size for part in tail.parts) / 1000
    assert sorted(await store.names(PARTS)) == [part.name for part in tail.parts]
    assert 0 < sum(map(len, written)) < 12 * sum(map(len, world.etcd.entries.raw))


@scenario(shrunk=("TAIL_BYTES", "PART_BYTES"))
async def test_an_older_copy_is_mended_even_if_it_lacks_parts(clients):
    world, store = clients.world, bundle_store(clients.world)
    for _ in range(5):
        await clients.wait_complete(await clients.erase(await write(clients)))
        await asyncio.sleep(succession.HEARTBEAT_S)  # for the tail to follow
    older = dict(store.objects)
    del older[(await copy_of_bundle(world).require()).parts[1].name]
    await clients.wait_complete(await clients.erase(await write(clients)))
    await asyncio.sleep(succession.HEARTBEAT_S)
    store.objects = older
    await asyncio.sleep(8)
    assert await bundled_log(world) == world.etcd.entries.raw


@scenario()
async def test_tombstones_that_only_a_forked_copy_holds_are_kept(clients):
    world, record = clients.world, await write(clients)
    tenant, bundle = world.digests.tenant(TENANT), Bundle.of(world.config, bundle_store(world))
    await clients.wait_complete(await clients.erase(await write(clients)))
    log = world.etcd.entries.raw[:-2]
    sealed = world.etcd.state.tenants[tenant].sealed_name
    erase = c.Erase(tenant, sealed, world.digests.of(tenant, "record", record), b"\1", None, "admin")
    for commands in [erase], *[[]] * 20:
        log.append(c.encode(c.Entry(c.FORMAT, len(log) + 1, c.link_of(log[-1]), 0, 0, commands)))

    async def pages():
        yield log

    await insist(lambda: succession.begin(bundle, pages(), world.etcd.state.bundle.origin), 0)
    await asyncio.sleep(5)
    assert erase in await bundled(world, c.Erase)
    assert (mended := await bundled_log(world)) == world.etcd.entries.raw[: len(mended)]
    assert await world.ask("get_erasure", id=erase.digests.hex())
    await clients.erase(record)


@scenario()
async def test_a_node_that_starts_while_the_bundle_is_away_serves_on_the_word_of_those_that_stayed_up(clients):
    world = clients.world
    with bundle_away(world):
        await asyncio.sleep(15)
        for machine in world.machines.values():
            async with Faults(clients).down(machine):
                await asyncio.sleep(1)
            await asyncio.sleep(5)
            assert await serving(clients) == list(world.machines)
        await restart_all(clients)
        await asyncio.sleep(20)
        assert not await serving(clients)
    await asyncio.sleep(5)
    assert await serving(clients) == list(world.machines)


@scenario()
async def test_a_cluster_that_was_frozen_serves_only_after_a_look(clients):
    world = clients.world
    await write(clients)
    for machine in world.machines.values():
        machine.freeze()
    await asyncio.sleep(succession.LOOK_LASTS_S + 1)
    with bundle_away(world):
        for machine in world.machines.values():
            machine.thaw()
        for _ in range(10):
            assert not await serving(clients)
            await asyncio.sleep(1)
    await asyncio.sleep(1)
    assert await serving(clients) == list(world.machines)


@scenario(nodes=13)
async def test_nodes_without_a_vote_need_not_see_the_bundle(clients):
    world = clients.world
    with bundle_away(world, *(node for node in world.machines if node not in world.etcd.state.control)):
        await restart_all(clients)
        await asyncio.sleep(25)
        assert await serving(clients) == list(world.machines)
        await clients.erase(await write(clients), "n13")


@scenario(nodes=13)
async def test_voters_alone_neither_vouch_nor_change_a_replica_set(clients):
    world, state = clients.world, clients.world.etcd.state
    await write(clients)
    *staying, leaving = state.shards[0].in_sync
    side = list(dict.fromkeys([*staying, *(node for node in state.control if node != leaving)]))[:6]
    assert len(set(side) & set(state.control)) >= 5
    draft = clients.draft(clients.history.word("r", TENANT), [clients.history.word("u", TENANT)])
    with bundle_away(world, *side), Faults(clients).cut(lambda a, b: (a.node in side) != (b.node in side)):
        with pytest.raises(Unavailable):
            await clients.write([draft], side[0])
        assert set(world.etcd.state.shards[0].members) <= set(side)
        await asyncio.sleep(succession.LOOK_LASTS_S)
        assert not set(await serving(clients)) & set(side)


@scenario()
async def test_nothing_is_written_into_another_cluster_s_bundle_of_an_older_format(clients):
    await do_without(clients.world)
    store = bundle_store(clients.world)
    store.objects.clear()
    store.objects["head"] = b"efface-bundle-2\n and the name of another cluster"
    for machine in clients.world.machines.values():
        machine.mounts.clear()
    await asyncio.sleep(25)
    assert list(store.objects) == ["head"]
    assert "another cluster" in " ".join((await clients.world.ask("cluster")).problems)
    store.objects.clear()


@scenario()
async def test_the_ids_that_an_erasure_reached_are_logged_once_before_it_completes(clients):
    world, history = clients.world, clients.history
    person, records = history.word("u", TENANT), [history.word("r", TENANT) for _ in range(20)]
    await clients.write([clients.draft(record, [person]) for record in records])
    await clients.wait_complete(await clients.erase(person))
    assert sum(len(command.records) for command in await bundled(world, c.LogReached)) == 20 * 16


@scenario()
async def test_a_snapshot_from_before_subjects_were_logged_is_followed_by_another_at_once(clients):
    """As after an upgrade: there are snapshots, and the log has yet to say that the nodes share the bundle."""
    world, log = clients.world, clients.world.machines["n1"].ends[Address("n1", "log")]
    settings = world.etcd.state.settings
    await log.handlers[Propose](Propose([c.ChangeSettings(settings.changed_at, {"snapshot_interval_s": 1e6}, "admin")]))
    await write(clients)
    await clients.read("create_snapshot")
    await asyncio.sleep(20)
    taken = world.etcd.state.snapshots.taken
    await do_without(world)
    for machine in world.machines.values():
        machine.mounts.clear()
    await world.until(lambda: world.etcd.state.snapshots.taken == taken or world.etcd.state.snapshots.taking, 30)
    assert world.etcd.state.bundle.shared
