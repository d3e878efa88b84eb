"""Whatever a reader was shown of a write that is then lost is within reach of its subjects' erasure."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused
from efface.base.tasks import attempt
from tests.simulation.clients import Clients
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario
from tests.simulation.settling import unwhole

WORDS = "bob lives in zanzibar"


async def shown_on(clients: Clients, node: str, name: str, read: str) -> list[str]:
    if read == "search":
        found = await clients.world.ask("search", TENANT, s.Search(text="zanzibar"), node=node)
        return [hit.text for hit in found.hits]
    try:
        stored = await clients.world.ask("get_record", TENANT, id=name, node=node)
    except Refused as refusal:
        assert refusal.status == 404
        return []
    return [chunk.text for chunk in stored.chunks if chunk.text == WORDS]


@pytest.mark.parametrize("read", ["get", "search"])
@pytest.mark.parametrize("write", ["update", "first"])
@pytest.mark.parametrize(("nodes", "reaches"), [(3, 1), (5, 2)], ids=["on the primary", "on a backup too"])
def test_a_summary_of_what_was_read_goes_with_the_person(nodes, reaches, write, read):
    @scenario(nodes=nodes, evict_after_s=5.0, builtin_workers=False)
    async def script(clients):
        world, plain = clients.world, Plain(clients)
        await plain.store(record("ticket" if write == "update" else "other", "ann asks", who="ann"))
        shard = world.etcd.state.shards[0]
        holding = sorted(shard.members, key=lambda node: node != shard.primary)[:reaches]
        delay(clients, NEVER_S, lambda _, to, call: to.node not in holding and is_a(call, "Replicate"))
        reply = s.WriteRecords([record("ticket", WORDS, who="bob")])
        world.spawn(attempt(world.ask("write_records", TENANT, reply, node=shard.primary)))
        await asyncio.sleep(0.7)
        shown = await shown_on(clients, holding[-1], "ticket", read)
        for node in holding:
            world.machines[node].kill()
        world.wires.taps.clear()
        await world.until(lambda: set(holding) & set(world.etcd.state.shards[0].members), 60)
        await plain.store(record("ticket", "ann asks again", who="ann"))
        for text in shown:
            await plain.store(summary("summary", ["ticket"], text))
        for node in holding:
            world.machines[node].start()
        await world.until(lambda: unwhole(world), 120)
        await plain.erase("bob")
        assert WORDS not in await plain.embedded()

    script()


@pytest.mark.parametrize("read", ["get", "search"])
def test_every_replica_shows_a_new_record_once_it_is_acknowledged(read):
    @scenario()
    async def script(clients):
        delay(clients, 0.3, lambda _, __, call: is_a(call, "Confirm"))
        await Plain(clients).store(record("ticket", WORDS))
        for node in clients.world.machines:
            assert await shown_on(clients, node, "ticket", read) == [WORDS]

    script()


@scenario()
async def test_a_new_record_that_a_failover_keeps_is_shown_on_every_replica(clients):
    world = clients.world
    primary = world.etcd.state.shards[0].primary
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Confirm"))
    world.spawn(attempt(world.ask("write_records", TENANT, s.WriteRecords([record("ticket", WORDS)]), node=primary)))
    await asyncio.sleep(0.5)
    await Plain(clients).fail_over(0)
    await world.until(lambda: unwhole(world), 60)
    for node in world.machines:
        assert await shown_on(clients, node, "ticket", "search") == [WORDS]


@scenario()
async def test_a_write_whose_subject_is_erased_before_its_content_lands_is_not_called_refused(clients):
    world, plain = clients.world, Plain(clients)
    await plain.store(record("ticket", "ann asks", who="ann"))
    delay(clients, 0.8, lambda _, __, call: is_a(call, "Replicate") and call.changes)
    writing = world.spawn(plain.store(record("ticket", WORDS, who="bob")))
    await asyncio.sleep(0.3)
    await plain.erase("bob")
    await writing
    assert await plain.text("ticket") is None


@scenario(builtin_workers=False)
async def test_a_job_result_between_a_writes_subjects_and_its_content_does_not_fence_it(clients):
    world, plain = clients.world, Plain(clients)
    first = await plain.put(record("ticket", "ann asks", who="ann", embedded=False), seen="")
    [job] = await plain.lease()
    update = record("ticket", WORDS, who="bob", if_version=first.results[0].version)
    delay(clients, 0.8, lambda _, __, call: is_a(call, "Replicate") and call.changes)
    writing = world.spawn(plain.put(update, seen=first.seen))
    await asyncio.sleep(0.3)
    assert await plain.complete(job) == ["stored"]
    assert [result.status for result in (await writing).results] == ["stored"]
    assert await plain.text("ticket") == WORDS


@pytest.mark.parametrize("meanwhile", ["nothing", "a job result", "an update", "a repeat"])
def test_a_write_that_a_failover_cut_after_its_subjects_is_finished_and_not_made_twice(meanwhile):
    @scenario(builtin_workers=False)
    async def script(clients):
        world, plain = clients.world, Plain(clients)
        first = await plain.put(record("ticket", "ann asks", who="ann", embedded=False), seen="")
        version, shard = first.results[0].version, world.etcd.state.shards[0]
        update = record("ticket", WORDS, who="bob", embedded=False, if_version=version)
        slow = next(node for node in shard.members if node != shard.primary)
        delay(clients, NEVER_S, lambda _, to, call: to.node == slow and is_a(call, "Replicate"))
        request = s.WriteRecords([update], first.seen)
        world.spawn(attempt(world.ask("write_records", TENANT, request, node=shard.primary)))
        await asyncio.sleep(0.5)
        before = await world.ask("get_record", TENANT, id="ticket", node=shard.primary)
        assert (before.version, before.subjects) == (version, ["ann"])
        world.wires.taps.clear()
        await plain.fail_over(0)
        await world.until(lambda: unwhole(world), 60)
        await plain.store(record("other", "the new primary takes this only afterwards"))
        made = await plain.ask("get_record", id="ticket")
        assert (made.subjects, made.chunks[0].text) == (["ann", "bob"], WORDS)
        assert made.version > version  # one version, one content
        if meanwhile == "a job result":
            assert await plain.complete(*await plain.lease()) == ["stored"]
        if rival := {"an update": "closed", "a repeat": WORDS}.get(meanwhile):
            await plain.store(record("ticket", rival, who="ann", embedded=False, if_version=made.version))
        [result] = (await plain.put(update, seen=first.seen)).results
        if meanwhile == "an update":
            assert (result.status, result.doubt) == ("unavailable", "replaced")
        else:  # as after any reply that was lost
            assert (result.status, result.version) == ("conflict", made.version)
        assert await plain.text("ticket") == (rival or WORDS)

    script()


@pytest.mark.parametrize("read", ["get", "search"])
def test_a_returning_replica_holds_back_only_the_new_record_of_a_batch(read):
    @scenario()
    async def script(clients):
        world, plain = clients.world, Plain(clients)
        await plain.store(record("first", "ann asks"))
        primary = world.etcd.state.shards[0].primary
        away = next(node for node in world.machines if node != primary)
        world.machines[away].kill()
        await world.until(lambda: away in world.etcd.state.shards[0].members, 30)
        seen = (await plain.put(record("old", WORDS))).seen
        delay(clients, 3.0, lambda _, to, call: to.node == away and is_a(call, "Fingerprints"))
        world.machines[away].start()
        while away not in world.etcd.state.shards[0].members:
            await asyncio.sleep(0.02)
        await asyncio.sleep(0.1)
        delay(clients, NEVER_S, lambda _, to, call: to.node == away and is_a(call, "Confirm"))
        batch = s.WriteRecords([record("old", WORDS, "more"), record("new", WORDS)], seen)
        world.spawn(attempt(world.ask("write_records", TENANT, batch, node=primary)))
        await world.until(lambda: away not in world.etcd.state.shards[0].trusted, 30)
        await asyncio.sleep(0.5)
        assert (await shown_on(clients, away, "old", read)).count(WORDS) == 1
        assert not await shown_on(clients, away, "new", "get")

    script()
