"""A node that has started with no majority proves itself through a proxy, and never through a stranger."""

import asyncio

import pytest

from efface.api import node_proof
from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.base.tasks import attempt
from tests.set_up import need
from tests.simulation.access.test_tokens import ask_as
from tests.simulation.bundling import bundle_away
from tests.simulation.scripted import reach, simulated, within

PROXY_PORT = 8080


async def start_n1_alone(shop, token):
    machines = shop.world.machines
    for node in "n2", "n3":
        machines[node].kill()
    machines["n1"].start()
    await reach("n1 to listen", lambda: machines["n1"].services)
    need(await within(30, lambda: attempt(ask_as(shop.clients, token, "cluster"))), "n1 to give its status")


async def proves(shop, token, host, port):
    secret = node_proof.secret_of(token.token.encode())
    asked = node_proof.AskProof(secret[: node_proof.HINT_BYTES].hex(), "0" * 64, host, port)
    process, service = shop.world.machines["n1"].services[0]
    await asyncio.wait([task := shop.world.loop.start(process, service.prove(asked))])
    return task.result() == node_proof.prove(secret, asked, direct=False)


@simulated()
async def test_a_node_that_started_with_no_majority_proves_itself_through_a_proxy(shop):
    token = await shop.ask("create_token", s.NewToken("admin"))
    await ask_as(shop.clients, token, "whoami")
    shop.world.machines["n1"].kill()
    await start_n1_alone(shop, token)
    assert await proves(shop, token, "127.0.0.1", PROXY_PORT)


@simulated()
async def test_it_vouches_for_no_nodes_port_though_it_has_missed_a_join(shop):
    world, token = shop.world, await shop.ask("create_token", s.NewToken("admin"))
    await ask_as(shop.clients, token, "whoami")
    world.machines["n1"].kill()
    await shop.through("n2").ask("add_node", world.new_node(joined := world.member(4)))
    world.etcd.entries.trimmed = world.etcd.entries.tip.position
    await start_n1_alone(shop, token)
    need(joined.name not in world.machines["n1"].services[0][1].state.nodes, "n1 to miss the join")
    for member in world.member(2), joined:
        with pytest.raises(Unavailable, match=f"is or was {member.name}'s"):
            await proves(shop, token, member.host, member.port)
    with bundle_away(world, "n1"), pytest.raises(Unavailable, match="nor the recovery bundle"):
        await proves(shop, token, "127.0.0.1", PROXY_PORT)
