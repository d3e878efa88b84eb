"""A token that is gone stays gone, and the audit trail says what happened."""

import asyncio
import contextlib
from unittest import mock

import pytest

from efface.api import limits
from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.net.rpc import Address
from efface.cluster.control import commands as c
from efface.server.noting import FLOOD
from tests.simulation.faults import Faults
from tests.simulation.gateway import Gateway
from tests.simulation.scenarios import TENANT, delay, is_a, scenario


async def ask_as(clients, token, name, tenant="", request=None, id="", node="n1"):
    process, service = clients.world.machines[node].services[0]
    task = clients.world.loop.start(process, Gateway(service).ask(name, token.token.encode(), tenant, id, request))
    await asyncio.wait([task])
    return task.result()


async def refusal(asking):
    with pytest.raises(Refused) as caught:
        await asking
    return caught.value.code


async def new_token(clients, role, tenant=None):
    return await clients.read("create_token", request=s.NewToken(role, tenant))


async def trail(clients, token=None):
    await asyncio.sleep(5)
    page = s.Period(limit=1000)
    found = await (ask_as(clients, token, "audit", request=page) if token else clients.read("audit", request=page))
    return [(entry.token, entry.action, entry.tenant, entry.detail) for entry in reversed(found.entries)]


@scenario()
async def test_a_node_that_replays_the_log_never_honours_a_revoked_token(clients):
    world, token = clients.world, await new_token(clients, "admin")
    await clients.read("revoke_token", id=token.id)
    machine, clients.damaged["n3"], verdicts = world.machines["n3"], None, []
    async with Faults(clients).down(machine):
        machine.swap_disk()
        delay(clients, 1.0, lambda sender, _, call: sender[:2] == ("n3", "log") and is_a(call, "GetStanding"))
        from_the_start(machine)
    await world.until(lambda: not machine.services, 10)
    service = machine.services[0][1]

    def try_it():
        if any(known.id == token.id for known in service.state.tokens.values()):
            try:
                verdicts.append(service.grant(token.token.encode()))
            except Unavailable:
                verdicts.append("starting")

    service.follower.on_entry.append(try_it)
    await world.until(lambda: not service.follower.booted, 30)
    assert set(verdicts) == {"starting"}
    assert await refusal(ask_as(clients, token, "cluster", node="n3")) == "unauthorized"


def from_the_start(machine):
    """Its serving process opens on the empty log, as it does when the log is slow to come."""

    def hold(sender, _, call):
        return 1.0 if sender[:2] == (machine.name, "serve") and is_a(call, "Follow") and not call.after else None

    machine.world.wires.taps.append(hold)


@scenario()
async def test_a_node_with_no_majority_still_says_what_is_wrong(clients):
    world, faults, token = clients.world, Faults(clients), await new_token(clients, "read")
    await asyncio.sleep(15)
    async with faults.down(world.machines["n2"]), faults.down(world.machines["n3"]):
        world.machines["n1"].kill()
        world.machines["n1"].start()
        await asyncio.sleep(10)
        assert not (await ask_as(clients, token, "cluster")).healthy


@scenario()
async def test_an_erased_tenants_token_adds_nothing_and_may_repeat_itself(clients):
    token, everything = await new_token(clients, "admin", "leaver"), s.Erase([s.Target(everything=True)])
    (first,) = (await ask_as(clients, token, "erase", "leaver", everything)).erasures
    assert [one.id for one in (await ask_as(clients, token, "erase", "leaver", everything)).erasures] == [first.id]
    more = s.Erase([s.Target(subject="u1")])
    assert await refusal(ask_as(clients, token, "erase", "leaver", more)) == "tenant_erased"
    assert (
        await refusal(ask_as(clients, token, "create_token", request=s.NewToken("read", "leaver"))) == "tenant_erased"
    )
    assert (await ask_as(clients, token, "list_erasures", request=s.ErasureQuery())).total == 1
    assert [one.id for one in (await ask_as(clients, token, "list_tokens")).tokens] == [token.id]


@scenario()
async def test_a_refused_revocation_is_listed_as_refused(clients):
    assert await refusal(clients.world.ask("revoke_token", id="admin")) == "last_admin"
    reader = await new_token(clients, "read")
    assert await refusal(ask_as(clients, reader, "erase", TENANT, s.Erase([s.Target(subject="u")]))) == "forbidden"
    assert await refusal(ask_as(clients, reader, "condense", "ada@example.com", s.Empty())) == "forbidden"
    assert {*await trail(clients)} == {
        ("admin", "refused", None, "revoke_token: last_admin, 1 call"),
        ("admin", "create_token", None, f"{reader.id}, role read"),
        (reader.id, "refused", TENANT, "erase: forbidden, 1 call"),
        (reader.id, "refused", None, "condense: forbidden, 1 call"),
    }


@scenario()
async def test_two_admins_that_revoke_each_other_at_once_leave_one_and_one_line(clients):
    world, other = clients.world, await new_token(clients, "admin")
    (mine,) = (token_hash for token_hash, token in world.etcd.state.tokens.items() if token.id == "admin")
    (theirs,) = (token_hash for token_hash, token in world.etcd.state.tokens.items() if token.id == other.id)
    process, service = world.machines["n1"].services[0]
    both = c.RemoveToken(other.id, "admin", theirs), c.RemoveToken("admin", other.id, mine)
    await asyncio.wait([world.loop.start(process, service.decide(*both))])
    assert [line for line in await trail(clients) if line[1] == "revoke_token"] == [
        ("admin", "revoke_token", None, other.id)
    ]


@scenario()
async def test_a_tenant_without_data_has_its_own_trail_with_its_revocations(clients):
    own = await new_token(clients, "admin", "new")
    stranger = await new_token(clients, "read", "other")
    made = await ask_as(clients, own, "create_token", request=s.NewToken("read", "new"))
    await ask_as(clients, own, "revoke_token", id=made.id)
    assert await refusal(ask_as(clients, own, "revoke_token", id=stranger.id)) == "unknown_token"
    assert await trail(clients, own) == [
        ("admin", "create_token", "new", f"{own.id}, role admin"),
        (own.id, "create_token", "new", f"{made.id}, role read"),
        (own.id, "revoke_token", "new", made.id),
        (own.id, "refused", "new", "revoke_token: unknown_token, 1 call"),
    ]


@scenario()
async def test_look_ups_are_all_counted_once_in_few_entries_and_name_nobody(clients):
    world, token = clients.world, await new_token(clients, "audit")
    guesses = s.Preview([s.Target(subject=f"guess{number}@example.com") for number in range(10)])
    notes = []

    def lose_the_first_reply(_, __, call):
        if is_a(call, "Propose") and any(isinstance(command, c.Note) for command in call.commands):
            notes.append(call.commands[0].id)
            return 7.0 if len(notes) == 1 else None  # it is appended after its sender has given up and sent it again
        return None

    world.wires.taps.append(lose_the_first_reply)
    for _ in range(200):
        await ask_as(clients, token, "preview", TENANT, guesses)
        await asyncio.sleep(0.7)
    await asyncio.sleep(60)
    lines = [line for line in await trail(clients) if line[1] == "look_up"]
    assert len(set(notes)) == len(lines) == len(notes) - 1 < FLOOD + 12
    assert {line[:3] for line in lines} == {(token.id, "look_up", TENANT)}
    words = [line[3].split() for line in lines]
    assert (sum(int(one[-4]) for one in words), sum(int(one[-2]) for one in words)) == (200, 2000)
    assert "guess" not in repr(lines)


@pytest.mark.parametrize("role", ["audit", "read"])
def test_who_looked_or_was_refused_is_in_the_trail_though_the_process_is_killed_as_it_replies(role):
    @scenario(nodes=1)
    async def script(clients):
        preview = s.Preview([s.Target("ada")])
        busy, token = await new_token(clients, "audit"), await new_token(clients, role)
        for _ in range(100):  # by when notes are far apart
            await ask_as(clients, busy, "preview", TENANT, preview)
            await asyncio.sleep(0.7)
        with contextlib.nullcontext() if role == "audit" else pytest.raises(Refused):
            await ask_as(clients, token, "preview", TENANT, preview)
        clients.world.machines["n1"].kill_process(Address("n1", "serve", 0))
        assert [line[1] for line in await trail(clients) if line[0] == token.id] == [
            "look_up" if role == "audit" else "refused"
        ]

    script()


@scenario(nodes=1)
async def test_writes_that_tell_who_is_erased_are_in_the_trail_though_the_process_is_killed_as_it_replies(clients):
    token = await new_token(clients, "write")

    async def statuses(*records):
        reply = await ask_as(clients, token, "write_records", TENANT, s.WriteRecords(list(records)))
        return [result.status for result in reply.results]

    assert await statuses(s.Record("b", ["ben"])) == ["stored"]
    await clients.world.ask("erase", TENANT, s.Erase([s.Target("ada")]))
    guesses = s.Record("a", ["ada"]), s.Record("b", ["ada"]), s.Record("c", ["cy"])
    assert await statuses(*guesses) == ["erased", "has_erased_subject", "stored"]
    clients.world.machines["n1"].kill_process(Address("n1", "serve", 0))
    assert [line for line in await trail(clients) if line[0] == token.id] == [
        (token.id, "look_up", TENANT, "write_records: 1 call, 2 targets")
    ]


@scenario(nodes=1)
async def test_a_look_up_is_not_answered_while_the_trail_cannot_list_it(clients):
    token = await new_token(clients, "audit")
    delay(clients, 30, lambda _, __, call: is_a(call, "Propose") and isinstance(call.commands[0], c.Note))
    with pytest.raises(Unavailable, match="audit trail"):
        await ask_as(clients, token, "preview", TENANT, s.Preview([s.Target("ada")]))
    clients.world.wires.taps.clear()


@scenario()
async def test_a_tenant_at_its_limit_of_tokens_gets_no_more_and_still_erases(clients):
    own = await new_token(clients, "admin", "own")

    def make():
        return ask_as(clients, own, "create_token", request=s.NewToken("read", "own"))

    with mock.patch.object(limits, "TOKENS", 5):
        made = await asyncio.gather(*(make() for _ in range(10)), return_exceptions=True)
        assert [each.code for each in made if isinstance(each, Refused)] == 6 * ["too_many_tokens"]
        assert await refusal(make()) == "too_many_tokens"
        assert await new_token(clients, "read", "other") and await new_token(clients, "admin")
        assert await ask_as(clients, own, "erase", "own", s.Erase([s.Target("ada")]))
        await ask_as(clients, own, "revoke_token", id=next(each.id for each in made if isinstance(each, s.IssuedToken)))
        assert await make()


@scenario(nodes=1)
async def test_a_token_that_is_refused_for_many_tenants_adds_few_entries(clients):
    world, token = clients.world, await new_token(clients, "read")
    for number in range(40):
        await clients.read("put_tenant", f"t{number}", s.TenantSettings())
    for _ in range(FLOOD):
        assert await refusal(ask_as(clients, token, "preview", "none", s.Preview([s.Target("a")]))) == "forbidden"
    before = world.etcd.state.position
    for number in range(40):
        assert await refusal(ask_as(clients, token, "preview", f"t{number}", s.Preview([s.Target("a")]))) == "forbidden"
    assert world.etcd.state.position - before <= 12
    assert sum(line[1] == "refused" and line[2] is not None for line in await trail(clients)) == 40


@scenario(nodes=1)
async def test_a_token_cannot_hide_a_look_up_behind_refusals(clients):
    token = await new_token(clients, "audit")
    for number in range(FLOOD + 12):
        await clients.read("put_tenant", f"t{number}", s.TenantSettings())
        assert await refusal(ask_as(clients, token, "condense", f"t{number}", s.Empty())) == "forbidden"
    await ask_as(clients, token, "preview", TENANT, s.Preview([s.Target("ada")]))
    clients.world.machines["n1"].kill_process(Address("n1", "serve", 0))
    assert "look_up" in [line[1] for line in await trail(clients)]
