"""A hold keeps a subject together with her aliases, whichever of them it names and whichever came first."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from efface.api import schemas as s
from efface.server.held_aliases import HeldAliases
from tests.simulation.lineage.test_artifact_subjects import anywhere, asker
from tests.simulation.policies.test_holds import erase, hold, of, release, statuses
from tests.simulation.policies.test_request_matches import NUMBER
from tests.simulation.policies.test_requests import ADA, alias, erasure
from tests.simulation.scripted import simulated

HELD, OLD = [["LIT-1"]], "old@example.org"


async def in_order(order, *steps):
    if order == "together":
        await asyncio.gather(*steps)
    else:
        for step in steps if order == "hold first" else reversed(steps):
            await step


@pytest.mark.parametrize("order", ["hold first", "aliases first", "together"])
@pytest.mark.parametrize("target", ["id", "Ada@example.org", "+442079460958"])
@anywhere
@simulated(shards=2)
async def test_it_keeps_her_records_under_her_id_and_under_each_alias(shop, is_remote, target, order):
    ada = await asker(shop, is_remote)
    await shop.store(of("hers", ada, "bob"), of("mail", OLD, "cy"), of("her sister's", "sister"))
    target = ada if target == "id" else target
    await in_order(order, hold(shop, target), alias(shop, ada, ADA, OLD, NUMBER))
    await alias(shop, "sister", OLD)
    assert await erase(shop, "bob", "cy", "sister") == [*HELD, *HELD, []]
    assert await statuses(shop, *(s.Record(name, deleted=True) for name in ("hers", "mail"))) == ["held"] * 2
    assert (await shop.ask("create_request", erasure())).state == "held"
    assert ((await hold(shop, target)).unmatched, await shop.found("text")) == ([], ["hers", "mail"])
    await release(shop)
    assert await shop.found("text") == []


@simulated(nodes=1)
async def test_a_stale_list_adds_nobody_and_a_released_hold_nobody_more(shop):
    await hold(shop, ADA)
    await alias(shop, "u1", revision=2)
    assert await alias(shop, "u1", ADA) == "stale"
    assert await erase(shop, "u1") == [[]]
    await release(shop)
    await alias(shop, "u2", ADA)
    assert await erase(shop, "u2") == [[]]


@simulated(nodes=1)
async def test_a_hold_from_before_the_upgrade_takes_later_owners_too(shop, monkeypatch):
    with monkeypatch.context() as patched:
        patched.setattr(HeldAliases, "as_aliases", AsyncMock(return_value={}))
        await hold(shop, ADA)
    await alias(shop, "u1", ADA)
    assert await erase(shop, "u1") == HELD


@simulated()
async def test_no_restore_takes_a_later_owner_out_of_it(shop):
    await shop.store(of("hers", "u1", "bob"))
    await hold(shop, ADA)
    snapshot = await shop.snapshot()
    await alias(shop, "u1", ADA)
    await shop.restore(snapshot)
    assert await erase(shop, "u1", "bob") == 2 * HELD
