"""A proposal lands in the control log at most once, and not after its proposer has been told that it failed."""

import asyncio

import pytest

from efface.base.errors import Internal, Refused, Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import attempt
from efface.cluster.control import commands as c
from efface.cluster.control.calls import CanAppend, Propose
from efface.cluster.control.log_appenders import FORWARD_S
from efface.cluster.control.proposals import PROPOSAL_BYTES, PROPOSAL_S
from tests.simulation.scenarios import NEVER_S, delay, is_a, scenario, write


def note(name, size=0):
    return c.Note(name, [c.Tally("admin", "r" * size, None, "", 1, 0)])


def carries(call, kind, name):
    return is_a(call, kind) and any(isinstance(each, c.Note) and each.id == name for each in call.commands)


def logged(world):
    commands = (command for raw in world.etcd.entries.raw for command in c.decode(raw).commands)
    return [command.id for command in commands if isinstance(command, c.Note)]


async def propose(world, node, *commands):
    process, service = world.machines[node].services[0]
    await asyncio.wait([proposing := world.loop.start(process, service.follower.propose(*commands))])
    return proposing.result()


@pytest.mark.parametrize("late_s", [FORWARD_S + 0.1, 3, 30])
def test_a_copy_that_the_log_appender_gets_late_is_not_appended_again(late_s):
    @scenario()
    async def script(clients):
        delay(clients, late_s, lambda _, __, call: carries(call, "Forward", b"once"))
        await propose(clients.world, "n2", note(b"once"))
        await asyncio.sleep(late_s + 1)
        assert logged(clients.world).count(b"once") == 1

    script()


@scenario()
async def test_a_proposal_that_the_log_appender_appended_and_did_not_confirm_is_not_appended_again(clients):
    world = clients.world
    await asyncio.sleep(1)
    world.wires.cuts.append(lambda sender, to: (sender, to) == (Address("n1", "log"), Address("n2", "log")))
    position = await propose(world, "n2", note(b"once"))
    world.wires.cuts.clear()
    assert c.decode(world.etcd.entries.raw[position - 1]).author == world.etcd.state.nodes["n1"].boot
    assert logged(world).count(b"once") == 1


@scenario()
async def test_an_append_whose_reply_is_lost_is_not_repeated(clients):
    world, names = clients.world, [b"%d" % number for number in range(60)]
    world.etcd.trouble = 0.4
    for name in names:
        await attempt(propose(world, world.random.choice(list(world.machines)), note(name)))
    world.etcd.trouble = 0
    landed = [name for name in logged(world) if name in names]
    assert len(landed) == len(set(landed)) > len(names) / 2


@scenario()
async def test_a_copy_that_the_log_appender_gets_after_its_proposer_has_given_up_is_dropped(clients):
    world = clients.world
    await asyncio.sleep(1)
    delay(clients, PROPOSAL_S + 3, lambda _, __, call: carries(call, "Forward", b"late"))
    world.etcd._has_quorum, has_quorum = lambda node: node != "n2", world.etcd._has_quorum
    with pytest.raises(Unavailable):
        await propose(world, "n2", note(b"late"))
    await asyncio.sleep(2)
    world.etcd._has_quorum = has_quorum
    await asyncio.sleep(10)
    assert b"late" not in logged(world)


@scenario()
async def test_a_proposal_that_reaches_its_own_log_process_after_the_time_out_is_dropped(clients):
    delay(clients, 10, lambda _, __, call: carries(call, "Propose", b"late"))
    with pytest.raises(Unavailable):
        await propose(clients.world, "n1", note(b"late"))
    await asyncio.sleep(10)
    assert b"late" not in logged(clients.world)


@scenario()
async def test_a_snapshot_stays_whose_deletion_was_refused_while_the_log_appender_was_paused(clients):
    world = clients.world
    await write(clients)
    snapshot = (await world.ask("create_snapshot")).id
    deadline_s = world.loop.now_s + 60
    while (await world.ask("get_snapshot", id=snapshot, node="n2")).state != "ready":
        assert world.loop.now_s < deadline_s
        await asyncio.sleep(0.1)
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Propose") and c.RebuiltShard in map(type, call.commands))
    rebuild = (await world.ask("rebuild", id=snapshot, node="n2")).operation
    world.machines["n1"].freeze()
    with pytest.raises(Refused, match="being filled"):
        await world.ask("delete_snapshot", id=snapshot, node="n2")
    await world.ask("cancel_operation", id=rebuild, node="n2")
    world.machines["n1"].thaw()
    await asyncio.sleep(10)
    assert world.etcd.state.snapshots.is_ready(snapshot)


@pytest.mark.parametrize("node", ["n1", "n2"], ids=["at the log appender", "elsewhere"])
def test_a_proposal_that_no_entry_can_hold_fails_alone(node):
    @scenario()
    async def script(clients):
        world, log = clients.world, clients.world.machines[node].ends[Address(node, "log")]
        sizes = {b"first": 700_000, b"too large": 1 << 20, b"largest": PROPOSAL_BYTES - 50, b"last": 700_000}
        calls = [log.handlers[Propose](Propose([note(name, size)])) for name, size in sizes.items()]
        replies = await asyncio.gather(*calls, return_exceptions=True)
        assert list(map(type, replies)) == [int, Internal, int, int]
        assert set(logged(world)) & set(sizes) == set(sizes) - {b"too large"}
        assert max(map(len, world.etcd.entries.raw)) <= 1 << 20

    script()


@scenario()
async def test_a_proposal_is_not_refused_while_another_voter_may_yet_append_its_copy(clients):
    """The objection may have passed by then, as when a hold is released."""
    world, held = clients.world, Refused(409, "held", "it is held")
    await asyncio.sleep(1)
    delay(clients, 3, lambda _, __, call: carries(call, "Forward", b"held"))
    log = world.machines["n2"].ends[Address("n2", "log")].handlers[CanAppend].__self__
    log._proposals._objection = lambda proposal: held if proposal.commands == [note(b"held")] else None
    with pytest.raises(Unavailable):
        await propose(world, "n2", note(b"held"))
    assert b"held" in logged(world)
