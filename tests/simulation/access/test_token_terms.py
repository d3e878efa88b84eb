"""A token's roles, name and expiry."""

import asyncio

import pytest

from efface.api import outside
from efface.api import schemas as s
from efface.api.routes import ROUTES
from efface.base.errors import Refused
from efface.base.versions import release
from efface.cluster.control import commands as c
from efface.proof.documents import rfc3339
from tests.simulation.access.test_tokens import ask_as, refusal
from tests.simulation.faults import Faults
from tests.simulation.restoring import destroy, restore_and_wait, take_snapshot
from tests.simulation.scenarios import TENANT, scenario


async def issue(clients, **terms):
    return await clients.read("create_token", request=s.NewToken(**terms))


def in_s(clients, seconds):
    return rfc3339(clients.world.machines["n1"].services[0][1].env.wall_ms() + 1000 * seconds)


def allowed(*roles):
    def may(route):
        try:
            return route.authorize(s.Grant("tok", roles[0], None, roles=list(roles)), "")
        except Refused:
            return False

    return {route.name for route in ROUTES if may(route)}


@pytest.mark.parametrize("roles", [("read", "write"), ("audit", "erase"), ("metrics", "worker", "read")])
def test_a_token_may_call_just_what_any_of_its_roles_may(roles):
    assert allowed(*roles) == set().union(*map(allowed, roles)) != allowed(roles[0])


@pytest.mark.parametrize(
    ("terms", "cause"),
    [
        ({}, "either"),
        ({"roles": []}, "either"),
        ({"role": "read", "roles": ["read"]}, "either"),
        ({"role": "read", "name": "é" * 65}, "name"),
        ({"role": "read", "expires_at": "2030-01-01T00:00:00"}, "offset"),
        ({"role": "read", "expires_at": "9999-12-31T23:59:59-23:00"}, "year 9999"),
    ],
)
def test_bad_terms_are_refused_with_their_cause(terms, cause):
    with pytest.raises(ValueError, match=cause):
        s.NewToken(**terms)


@scenario()
async def test_the_trail_shows_a_name_that_the_log_holds_only_under_seal(clients):
    issued, follower = [], clients.world.machines["n1"].services[0][1].follower
    follower.on_command.append(lambda _, command: isinstance(command, c.AddToken) and issued.append(command))
    token = await issue(clients, roles=["erase", "read", "erase"], name="Officer Lin")
    grant = await ask_as(clients, token, "whoami")
    assert (grant.role, grant.roles, grant.name, grant.expires_at) == ("erase", ["erase", "read"], "Officer Lin", None)
    assert "Lin" not in repr(*issued)
    assert await refusal(ask_as(clients, token, "list_tokens")) == "forbidden"
    await ask_as(clients, token, "erase", TENANT, s.Erase([s.Target(subject="ada")]))
    await clients.read("revoke_token", id=token.id)
    await asyncio.sleep(5)
    trail = (await clients.read("audit", request=s.Period(limit=100))).entries
    assert {entry.name for entry in trail if entry.token == token.id and entry.action == "erase"} == {"Officer Lin"}
    assert [(entry.name, entry.detail) for entry in trail if entry.detail.startswith(token.id)] == [
        (None, f"{token.id}, name Officer Lin"),
        (None, f"{token.id}, role erase and read, name Officer Lin"),
    ]


@scenario()
async def test_a_token_expires_on_every_node_and_stays_so_after_a_restart(clients):
    token = await issue(clients, role="read", expires_at=(expiry := in_s(clients, 30)))
    for node in clients.world.machines:
        assert (await ask_as(clients, token, "whoami", node=node)).expires_at == expiry
    await asyncio.sleep(31)
    async with Faults(clients).down(clients.world.machines["n3"]):
        await asyncio.sleep(1)
    await asyncio.sleep(15)
    for node in clients.world.machines:
        assert await refusal(ask_as(clients, token, "whoami", node=node)) == "unauthorized"
    assert token.id in [grant.id for grant in (await clients.read("list_tokens")).tokens]


@scenario()
async def test_an_admin_that_expires_leaves_no_token_behind_and_locks_nobody_out(clients):
    admin = await issue(clients, roles=["read", "admin"], expires_at=(expiry := in_s(clients, 600)))
    made = await ask_as(clients, admin, "create_token", request=s.NewToken("admin"))
    assert (await ask_as(clients, made, "whoami")).expires_at == expiry
    await ask_as(clients, admin, "put_custodian", request=outside.Coverage(None), id="warehouse")
    assert [one.expires_at for one in (await clients.read("list_tokens")).tokens if one.custodian] == [expiry]
    await ask_as(clients, admin, "retire_custodian", request=outside.Abandon(True), id="warehouse")
    for seconds, code in (700, "forbidden"), (-60, "invalid_request"):
        asked = s.NewToken("read", expires_at=in_s(clients, seconds))
        assert await refusal(ask_as(clients, admin, "create_token", request=asked)) == code
    first = await clients.read("whoami")
    assert await refusal(ask_as(clients, admin, "revoke_token", id=first.id)) == "last_admin"


@scenario()
async def test_a_restore_keeps_a_tokens_terms(clients):
    snapshot = await take_snapshot(clients)
    brief = await issue(clients, role="read", expires_at=in_s(clients, 5))
    token = await issue(clients, roles=["read", "write"], tenant=TENANT, name="Lin", expires_at=in_s(clients, 9000))
    before = await ask_as(clients, token, "whoami")
    await asyncio.sleep(6)
    destroy(clients.world)
    await restore_and_wait(clients, snapshot)
    assert await ask_as(clients, token, "whoami", node="n4") == before
    assert await refusal(ask_as(clients, brief, "whoami", node="n4")) == "unauthorized"


@scenario()
async def test_a_node_whose_clock_is_past_the_expiry_refuses_every_route(clients):
    token = await issue(clients, role="admin", expires_at=in_s(clients, 600))
    await ask_as(clients, token, "whoami", node="n2")
    clients.world.machines["n2"].skew_ms += 86_400_000
    for route in (route for route in ROUTES if route.roles is not None):
        asking = ask_as(clients, token, route.name, TENANT, id="x", node="n2")
        assert await refusal(asking) == "unauthorized", route.name
    await ask_as(clients, token, "whoami", node="n1")


@scenario()
async def test_a_node_that_takes_back_its_stop_keeps_its_version_and_release(clients):
    process, service = clients.world.machines["n2"].services[0]
    restarts, env = [], service.env
    service.follower.on_command.append(lambda _, command: isinstance(command, c.Restarted) and restarts.append(command))
    await asyncio.wait([clients.world.loop.start(process, service.follower.propose(c.Stopping("n2", env.boot)))])
    await asyncio.sleep(20)
    node = service.state.nodes["n2"]
    assert [one.boot for one in restarts] == [env.boot]
    assert (node.stopping, node.speaks, node.release) == (False, env.speaks.oldest, release())
