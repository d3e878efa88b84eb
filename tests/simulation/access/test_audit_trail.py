"""What the audit trail says after a kill or a power cut, and of what a member does unasked."""

import asyncio
import hashlib

import pytest

from efface.api import schemas as s
from efface.base.net.rpc import Address
from efface.cluster.control import commands as c
from efface.server import noting
from efface.server.draft_notes import FOLDER, DraftNote
from efface.server.noting import FLOOD
from tests.set_up import need
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


@simulated(nodes=1)
async def test_a_look_up_is_in_the_trail_though_its_process_is_killed(shop):
    async def look_ups():
        return sum(entry.action == "look_up" for entry in (await shop.ask("audit", s.Period())).entries)

    await shop.store(record("r", "text", who="ada"))
    await shop.ask("preview", s.Preview([s.Target("ada")]))
    await asyncio.sleep(0.1)
    need(await look_ups() == 1, "the first look-up to be listed")
    await shop.ask("preview", s.Preview([s.Target("ada")]))
    shop.world.machines["n1"].kill_process(Address("n1", "serve", 0))
    await asyncio.sleep(70)
    assert await look_ups() == 2


@pytest.mark.parametrize("calls", [FLOOD - 1, FLOOD, 3 * FLOOD])
@simulated(nodes=1)
async def test_a_count_of_look_ups_is_exact_or_says_that_it_is_a_lower_bound(shop, calls):
    await shop.store(record("r", "text", who="ada"))
    for _ in range(calls):
        await shop.ask("preview", s.Preview([s.Target("ada")]))
    shop.world.machines["n1"].kill_process(Address("n1", "serve", 0))
    lines = [one.detail for one in (await shop.ask("audit", s.Period(limit=1000))).entries if one.action == "look_up"]
    assert sum(int(line.split()[-4]) for line in lines) >= min(calls, FLOOD)
    assert ("at least" in lines[0]) == (calls >= FLOOD) and "at least" not in "".join(lines[1 - FLOOD :])


@pytest.mark.parametrize(("calls", "power"), [(FLOOD - 1, True), (200, False)])
@simulated(nodes=1)
async def test_only_a_power_cut_in_a_flood_loses_a_write_that_met_an_erased_person(shop, calls, power):
    await shop.store(record("r", "text", who="ada"))
    await shop.erase("ada")
    for number in range(calls):
        await shop.ask("write_records", s.WriteRecords([record(f"late-{number}", "text", who="ada")]))
        await asyncio.sleep(0.1)
    (machine := shop.world.machines["n1"]).kill(power=power)
    machine.start()
    lines = [one.detail for one in (await shop.ask("audit", s.Period(limit=1000))).entries if one.action == "look_up"]
    assert sum(int(line.split()[-4]) for line in lines) == calls
    assert len(lines) < FLOOD + 15 and lines[-1] == "write_records: 1 call, 1 target"


@simulated(nodes=1)
async def test_searches_by_subject_are_all_counted_in_few_lines(shop):
    await shop.store(record("r", "text", who="ada"))
    for _ in range(200):
        await shop.ask("search", s.Search(text="text"))
        await shop.ask("search", s.Search(text="text", filter=s.Filter(subject="ada")))
        await asyncio.sleep(0.1)
    lines = [one.detail for one in (await shop.ask("audit", s.Period())).entries if one.action == "look_up"]
    assert sum(int(line.split()[-4]) for line in lines) == 200
    assert len(lines) < 12 and all(line.startswith("search: at least") for line in lines)


@simulated(nodes=1)
async def test_searches_in_many_tenants_crowd_out_no_other_look_up(shop, monkeypatch):
    monkeypatch.setattr(noting, "TALLIES_A_NOTE", 3)
    tenants = [shop.other(f"t{number}") for number in range(5)]
    for tenant in shop, *tenants:
        await tenant.store(record("r", "text", who="ada"))
    for tenant in 20 * tenants:
        await tenant.ask("search", s.Search(text="text", filter=s.Filter(subject="ada")))
        await asyncio.sleep(0.1)
    await shop.ask("preview", s.Preview([s.Target("ada")]))
    lines = [(one.tenant, one.detail) for one in (await shop.ask("audit", s.Period())).entries]
    assert (shop.name, "preview: 1 call, 1 target") in lines


@pytest.mark.parametrize("call", ["preview", "search"])
@pytest.mark.parametrize("files", ["removed once logged", "left behind", "torn"])
@simulated(nodes=1)
async def test_the_audit_trail_counts_a_flood_of_look_ups_though_its_process_is_killed(shop, monkeypatch, call, files):
    machine, calls = shop.world.machines["n1"], noting.FLOOD + 10
    if files == "left behind":
        monkeypatch.setattr(DraftNote, "discard", lambda _: asyncio.sleep(0))
    await shop.store(record("r", "text", who="ada"))
    asked = {"preview": s.Preview([s.Target("ada")]), "search": s.Search(text="text", filter=s.Filter(subject="ada"))}
    for _ in range(calls):
        await shop.ask(call, asked[call])
    for name in machine.disk.listdir(FOLDER) if files == "torn" else ():
        machine.disk.write(path := f"{FOLDER}/{name}", machine.disk.size(path), bytes(40))
    machine.kill_process(Address("n1", "serve", 0))
    monkeypatch.undo()
    lines = [one.detail for one in (await shop.ask("audit", s.Period())).entries if one.action == "look_up"]
    assert sum(int(line.split()[-4]) for line in lines) == calls
    await reach("the files to go", lambda: not machine.disk.listdir(FOLDER))


@pytest.mark.parametrize("loses_draft", [False, True])  # the cut may spare an unsynced sector
@simulated(nodes=1)
async def test_a_power_cut_in_a_flood_leaves_every_earlier_look_up_and_a_line_that_says_at_least(
    shop, monkeypatch, loses_draft
):
    if loses_draft:
        monkeypatch.setattr(DraftNote, "keep", lambda *_: None)
    await shop.store(record("r", "text", who="ada"))
    for _ in range(calls := FLOOD + 10):
        await shop.ask("preview", s.Preview([s.Target("ada")]))
    shop.world.machines["n1"].kill(power=True)
    shop.world.machines["n1"].start()
    lines = [one.detail for one in (await shop.ask("audit", s.Period(limit=1000))).entries if one.action == "look_up"]
    assert FLOOD <= sum(int(line.split()[-4]) for line in lines) <= calls
    assert any("at least" in line for line in lines)


@simulated()
async def test_a_token_that_a_member_makes_unasked_is_listed_and_in_the_trail_and_can_be_revoked(shop):
    process, service = shop.world.machines["n3"].services[0]
    command = c.AddToken("tok-unasked", digest := hashlib.sha256(b"unasked").digest(), "admin", None, "admin")
    await shop.world.loop.start(process, service.follower.propose(command))
    assert command.id in [token.id for token in (await shop.ask("list_tokens")).tokens]
    assert f"{command.id}, role admin" in [one.detail for one in (await shop.ask("audit", s.Period())).entries]
    await shop.ask("revoke_token", id=command.id)
    assert digest not in shop.world.etcd.state.tokens
