"""The traces of models/late_writes.py, and what the model leaves out: artifacts, batches and moves."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.server.writing import SEEN_S
from efface.shard.routing import PRIMARY_S
from efface.shard.writes.fence import WRITES_KEPT
from tests.simulation.plain import Plain, record, summary
from tests.simulation.scenarios import NEVER_S, TENANT, delay, is_a, scenario
from tests.simulation.settling import unwhole

KINDS = {"a record": lambda text: record("x", text), "an artifact": lambda text: summary("x", ["parent"], text)}
each_kind = pytest.mark.parametrize("item", KINDS.values(), ids=KINDS)
each_later_write = pytest.mark.parametrize("first", ["old", "b"], ids=["a change", "a repeat"])


def run(script, **shape):
    scenario(**shape)(script)()


def statuses(reply):
    return [result.status for result in reply.results]


def request_of(item):
    is_record = isinstance(item, s.Record)
    return (
        ("write_records", TENANT, s.WriteRecords([item]))
        if is_record
        else ("write_artifacts", TENANT, s.WriteArtifacts([item]))
    )


async def begin(clients, item, first):
    plain = Plain(clients)
    await plain.store(record("parent", "text"))
    return plain, (await plain.put(item(first))).seen


@each_kind
@each_later_write
def test_a_try_that_a_node_has_answered_with_503_arrives_after_a_later_write(item, first):
    async def script(clients):
        (plain, _), sent = await begin(clients, item, first), []

        def is_the_try(_, __, call):
            is_write = is_a(call, "WriteRecords") or is_a(call, "WriteArtifacts")
            return is_write and not sent.append(call) and len(sent) == 1

        node = next(name for name in clients.world.machines if name != clients.world.etcd.state.shards[0].primary)
        await clients.world.ask(*request_of(item(first)), node=node)  # so that its `seen` would let the try in
        delay(clients, PRIMARY_S + 5, is_the_try)
        with pytest.raises(Unavailable):
            await clients.world.ask(*request_of(item("a")), node=node)
        await plain.store(item("b"))
        calls = len(sent)
        await asyncio.sleep(15)
        assert (await plain.text("x"), len(sent)) == ("b", calls)

    run(script)


@each_kind
@each_later_write
@pytest.mark.parametrize("between", ["nothing", "a failover", "a power cut"])
def test_a_try_that_a_proxy_holds_arrives_after_a_later_write(item, first, between):
    async def script(clients):
        world, (plain, seen) = clients.world, await begin(clients, item, first)
        await plain.store(item("b"))
        if between == "a failover":
            await plain.fail_over(0)
        elif between == "a power cut":
            for machine in world.machines.values():
                machine.kill(power=True)
                machine.start()
        await world.until(lambda: unwhole(world), 60)
        for token in seen, "":
            assert statuses(late := await plain.put(item("a"), seen=token)) == ["unavailable"]
        assert await plain.text("x") == "b"
        assert statuses(await plain.put(item("c"), seen=late.seen)) == ["stored"]

    run(script)


@each_kind
def test_a_repeat_keeps_its_version(item):
    async def script(clients):
        plain, _ = await begin(clients, item, "old")
        assert await plain.store(item("b")) == await plain.store(item("b"))

    run(script)


@scenario(shards=2)
async def test_a_try_is_judged_when_it_is_stored_and_not_when_it_arrives(clients):
    plain = Plain(clients)
    near, far = plain.named_in(0), plain.named_in(1)
    await plain.store(record(near, "near"), record(far, "far"))
    seen = (await plain.put(summary("x", [near], "old"))).seen
    delay(clients, 3, lambda _, __, call: is_a(call, "Describe"))
    held = clients.world.spawn(plain.put(summary("x", [far], "a"), seen=seen))
    await asyncio.sleep(1)
    await plain.store(summary("x", [near], "b"))
    assert (statuses(await held), await plain.text("x")) == (["unavailable"], "b")


@scenario()
async def test_a_try_that_only_a_failed_primary_stored_does_not_come_back_over_a_repeat(clients):
    world, plain = clients.world, Plain(clients)
    await plain.store(record("x", "b"))
    old = world.machines[world.etcd.state.shards[0].primary]
    delay(clients, NEVER_S, lambda sender, _, call: sender.node == old.name and is_a(call, "Replicate"))
    world.spawn(attempt(world.ask(*request_of(record("x", "a")), node=old.name)))
    await asyncio.sleep(0.5)
    old.kill()
    await plain.store(record("x", "b"))
    world.wires.taps.clear()
    for machine in world.machines.values():
        if machine is not old:
            machine.kill(power=True)
        machine.start()
    await world.until(lambda: unwhole(world), 60)
    assert await plain.text("x") == "b"


@scenario(shards=3)
async def test_held_tries_land_neither_while_their_records_move_nor_afterwards(clients):
    world, names = clients.world, [f"r{number}" for number in range(40)]

    async def put(text, seen=None):
        request = s.WriteRecords([record(name, text) for name in names], seen)
        return await world.ask("write_records", "moving", request)

    seen = (await put("old")).seen
    assert set(statuses(await put("b"))) == {"stored"}
    delay(clients, 1, lambda _, __, call: is_a(call, "TakeRecords"))
    await world.ask("put_tenant", "moving", s.TenantSettings(shards=3))
    while world.etcd.state.spreading:
        assert set(statuses(await put("a", seen))) == {"unavailable"}
    late = await put("a", seen)
    assert set(statuses(late)) == {"unavailable"}
    assert {(await world.ask("get_record", "moving", id=name)).chunks[0].text for name in names} == {"b"}
    assert set(statuses(await put("c", late.seen))) == {"stored"}


@scenario()
async def test_a_call_is_not_fenced_by_itself_and_only_changed_items_are(clients):
    plain = Plain(clients)
    many = [record("x", str(number)) for number in range(150)]
    reply = await plain.put(*many, seen="")
    assert set(statuses(reply)) == {"stored"}
    await plain.store(record("y", "another's"))
    reply = await plain.put(record("x", "next"), record("y", "mine"), record("z", "new"), seen=reply.seen)
    assert statuses(reply) == ["stored", "unavailable", "stored"]


@scenario()
async def test_a_child_is_fenced_with_its_parent_in_the_same_call(clients):
    plain = Plain(clients)
    await plain.store(record("r", "text"))
    [version] = await plain.store(summary("p", ["r"], "old"))
    posts = summary("p", ["r"], "new"), summary("c", [], "child", s.Parent(artifact="p", version=version + 1))
    assert statuses(reply := await plain.put(*posts, seen="")) == ["unavailable"] * 2
    assert statuses(await plain.put(*posts, seen=reply.seen)) == ["stored"] * 2


@scenario()
async def test_a_token_from_elsewhere_lets_nothing_in(clients):
    plain = Plain(clients)
    ours = (await plain.put(record("x", "b"))).seen
    many = s.WriteRecords([record(f"r{number}", "text") for number in range(5)])
    theirs = (await clients.world.ask("write_records", "another", many)).seen
    for token in theirs, ours.partition("-")[0] + "-" + "f" * 15:
        assert statuses(await plain.put(record("x", "a"), seen=token)) == ["unavailable"]
    with pytest.raises(Refused, match="`seen` must be"):
        await plain.put(record("x", "a"), seen="yesterday")


@scenario()
async def test_a_crowd_that_writes_one_record_all_get_through(clients):
    plain = Plain(clients)
    versions = await asyncio.gather(*(plain.store(record("x", str(number))) for number in range(40)))
    assert len({version for [version] in versions}) == 40


def is_write(call):
    return is_a(call, "WriteRecords") or is_a(call, "WriteArtifacts")


@each_kind
@pytest.mark.parametrize("gives_seen", [False, True])
@pytest.mark.parametrize("later", [0, 1, WRITES_KEPT + 2])
def test_a_write_that_was_stored_as_its_term_ended_is_not_stored_again_over_later_ones(item, gives_seen, later):
    async def script(clients):
        world, (plain, _) = clients.world, await begin(clients, item, "old")
        primary = world.etcd.state.shards[0].primary
        front, other = (name for name in world.machines if name != primary)
        name, tenant, request = request_of(item("a"))
        await world.ask(*request_of(item("old")), node=front)
        request.seen = (await plain.put(item("old"))).seen if gives_seen else None
        world.wires.cuts.append(lambda sender, to: (sender.node, to.node, to.role) == (primary, front, "serve"))
        tries = []
        delay(
            clients,
            4,
            lambda sender, _, call: (
                sender.node == front and is_write(call) and not tries.append(call) and len(tries) == 2
            ),
        )
        first = world.spawn(world.ask(name, tenant, request, node=front))
        await asyncio.sleep(0.5)
        await plain.fail_over(0)
        world.wires.cuts.clear()
        for number in range(later, 0, -1):
            assert statuses(await world.ask(*request_of(item(f"later {number}")), node=other)) == ["stored"]
        assert not first.done()
        [result] = (await first).results
        assert (result.status, await plain.text("x")) == (("unavailable", "later 1") if later else ("stored", "a"))
        if later and gives_seen:
            assert [result.doubt, (await plain.ask(name, request)).results[0].doubt] == ["unanswered", "replaced"]

    run(script)


@each_kind
def test_an_update_that_its_primary_never_got_is_stored_by_the_next(item):
    async def script(clients):
        world, (plain, _) = clients.world, await begin(clients, item, "old")
        primary = world.machines[world.etcd.state.shards[0].primary]
        front, other = (name for name in world.machines if name != primary.name)
        for number in range(WRITES_KEPT + 2):
            await world.ask(*request_of(item(str(number))), node=other)
        await asyncio.sleep(SEEN_S)
        primary.freeze()
        assert statuses(await world.ask(*request_of(item("old")), node=front)) == ["stored"]
        primary.thaw()
        assert await plain.text("x") == "old"

    run(script)


@scenario(shards=2)
async def test_a_later_write_of_an_id_goes_again_with_an_earlier_one_that_must(clients):
    plain = Plain(clients)
    seen = (await plain.put(record("x", "opened", who="ann"))).seen
    older, newer = s.Record("x", ["ann", "bob"], [s.Chunk("older")]), s.Record("x", ["ann"], [s.Chunk("newer")])
    batch = [older, *(record(f"r{number}", "text") for number in range(300)), newer]
    lost = []

    def is_first_logging(_, __, call):
        return (
            is_a(call, "Propose") and c.LogSubjects in map(type, call.commands) and not lost and not lost.append(call)
        )

    delay(clients, NEVER_S, is_first_logging)
    reply = await plain.put(*batch, seen=seen)
    assert statuses(reply)[0] == "unavailable"
    await plain.store(*(each for each, status in zip(batch, statuses(reply), strict=True) if status == "unavailable"))
    assert await plain.text("x") == "newer"


@each_kind
def test_a_try_that_was_called_fenced_stays_fenced_though_the_primary_fails(item):
    """Its sender goes on with another `seen`, and so could not tell that a held copy had landed."""

    async def script(clients):
        world, (plain, seen) = clients.world, await begin(clients, item, "old")
        primary = world.machines[world.etcd.state.shards[0].primary]
        front = next(name for name in world.machines if name != primary.name)
        delay(clients, NEVER_S, lambda sender, _, call: sender.node == primary.name and is_a(call, "Replicate"))
        world.spawn(attempt(world.ask(*request_of(item("lost")), node=primary.name)))
        await asyncio.sleep(0.1)
        name, tenant, request = request_of(item("a"))
        request.seen = seen
        first = world.spawn(world.ask(name, tenant, request, node=front))
        await asyncio.sleep(0.1)
        primary.kill()
        assert statuses(await first) == statuses(await plain.ask(name, request))
        primary.start()

    run(script)
