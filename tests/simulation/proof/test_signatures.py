"""No node certifies alone or signs for another, and a removed one is withdrawn."""

import asyncio

import pytest

from efface.base.config.authority import certificate_secret
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.base.tasks import insist
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Forward
from efface.erasure.signing import signer_of
from efface.placement.health import Heartbeat
from efface.proof.custody import Clean
from tests.simulation.faults import Faults
from tests.simulation.scenarios import NEVER_S, delay, is_a, scenario, write


async def signers(clients, erasure, node):
    log = (await clients.read("certificate", id=erasure.id, node=node))["log"]
    return [head["node"] for head in (log["head"], *log["cosigned"])]


async def completed(clients):
    erasure = await clients.erase(await write(clients))
    await insist(lambda: clients.wait_complete(erasure))
    return erasure


@pytest.mark.parametrize("absent", [("n2",), ("n3",)])
def test_any_majority_gives_both_signatures(absent):
    @scenario()
    async def run(clients):
        erasure = await clients.erase(await write(clients))
        await asyncio.sleep(10)
        async with Faults(clients).down(clients.world.machines[absent[0]]):
            assert await signers(clients, erasure, "n1") == ["n1", *{"n2", "n3"}.difference(absent)]

    run()


@scenario()
async def test_a_node_that_gets_no_second_signature_gives_no_certificate(clients):
    delay(clients, NEVER_S, lambda _, __, call: is_a(call, "Cosign"))
    erasure = await clients.erase(await write(clients))
    await asyncio.sleep(10)
    with pytest.raises(Unavailable, match="two nodes"):
        await clients.world.ask("certificate", id=erasure.id)


@scenario()
async def test_an_erasure_is_certified_after_all_who_signed_for_it_have_left(clients):
    world, erasure = clients.world, await completed(clients)
    for old in ("n1", "n2", "n3"):
        member = world.member(len(world.machines) + 1)
        await clients.read("add_node", request=world.new_node(member, old))
        clients.damaged[old] = None
        world.add_machine(member).start()
        await world.until(lambda old=old: old not in world.etcd.state.admissions.withdrawn, 120)
        world.machines[old].gone, world.machines[old].holds = True, 1
        world.machines[old].kill(power=True)
    await clients.wait_complete(erasure, "n5")
    assert {custodian.name for custodian in erasure.proved[3]} == {"n1", "n2", "n3"}
    assert {*await signers(clients, erasure, "n5")} in ({"n5", "n4"}, {"n5", "n6"})


@scenario()
async def test_a_node_that_the_operator_has_not_endorsed_is_not_admitted(clients):
    world = clients.world
    request, another = world.new_node(world.member(4)), world.new_node(world.member(5))
    for admission in (None, another.admission):
        request.admission = admission
        with pytest.raises(Refused, match="not endorsed n4"):
            await world.ask("add_node", request=request)
    assert "n4" not in world.etcd.state.nodes


@scenario()
async def test_a_receipt_for_an_absent_node_by_another_completes_nothing(clients):
    world, record = clients.world, await write(clients)
    state = world.etcd.state
    async with Faults(clients).down(world.machines["n3"]):
        erasure = await insist(lambda: clients.erase(record))
        await asyncio.sleep(10)
        process, service = world.machines["n1"].services[0]

        async def forge():
            clean = [Clean(0, service.state.position)]
            signer = signer_of(service.follower, lambda: certificate_secret(world.signing_key))
            receipt = signer.receipt("n3", "node", state.nodes["n3"].incarnation, clean, 1)
            await service.follower.propose(c.Receipted(receipt, state.nodes["n3"].boot, {}))

        forging = world.loop.start(process, forge())
        await asyncio.wait([forging])
        forging.result()
        await asyncio.sleep(5)
        assert [waiting.name for waiting in (await clients.follow(erasure)).waiting_on] == ["n3"]


@scenario()
async def test_a_member_cannot_speak_for_another(clients):
    world = clients.world
    process, service = world.machines["n1"].services[0]

    async def speak(role, call):
        with pytest.raises(Unavailable, match="may not speak for another"):
            await service.env.net.call(Address("n2", role), call, 5)

    for role, call in (
        ("coordinator", Heartbeat("n3")),
        ("log", Forward([c.Swept("n3", 1)], 0, 1, 0.0)),
        ("log", Forward([c.Restarted("n3", 1, True)], 0, 1, 0.0)),
    ):
        speaking = world.loop.start(process, speak(role, call))
        await asyncio.wait([speaking])
        speaking.result()


def test_status_says_when_traffic_between_machines_is_plain_text():
    @scenario(apart=True)
    async def run(clients):
        await asyncio.sleep(5)
        (warning,) = [text for text in (await clients.read("cluster")).warnings if "not encrypted" in text]
        assert warning.startswith("n1, n2, n3: traffic between machines")

    run()
