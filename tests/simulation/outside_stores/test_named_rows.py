"""A reader that gives the gate each row's people is shown no row whose people the cluster has not heard of."""

import asyncio

import pytest

from efface.base.errors import Refused
from tests.simulation.outside_stores.test_outside_stores import adopted, go_back, source, sweep
from tests.simulation.plain import record
from tests.simulation.scripted import simulated


async def shown(app):
    found = await app.client.allowed(
        app.tenant,
        lambda _: list(app.rows),
        keys=lambda name: app.rows[name]["keys"],
        subjects=lambda name: [each for its in app.rows[name]["sources"] for each in its["subjects"]],
        k=len(app.rows) + 1,
    )
    return set(found)


@simulated()
async def test_the_gate_hides_a_row_that_has_gained_an_erased_person(shop):
    await (app := await adopted(shop)).publish("row", source(who="bob"))
    await app.publish("sibling", source(who="bob"))
    app.rows["row"]["sources"][0]["subjects"] = ["bob", "ann"]
    await shop.erase("ann")
    assert await shown(app) == {"sibling"}


@simulated()
async def test_a_row_that_gains_a_person_is_hidden_whether_or_not_she_is_erased_until_it_is_swept(shop):
    await (app := await adopted(shop)).publish("row", source("a", "bob"), source("b", "Cy <CY@example.com>"))
    assert await shown(app) == {"row"}
    app.rows["row"]["sources"][0]["subjects"] = ["bob", "cy@example.com", 17]
    assert not await shown(app)
    await app.purger.run_once(check=True)
    assert await shown(app) == {"row"}
    await shop.erase("cy@example.com")
    assert not await shown(app)


@pytest.mark.parametrize("odd", ["x" * 600, "i\u0307\u0307@example.com"])
@simulated()
async def test_an_id_that_no_record_can_have_hides_only_its_row(shop, odd):
    await (app := await adopted(shop)).publish("plain", source())
    app.write("odd", [source()], app.rows["plain"]["keys"])
    app.rows["odd"]["sources"][0]["subjects"] = [odd]
    assert await shown(app) == {"plain"}


@simulated(shards=2)
async def test_each_key_is_judged_by_its_own_people_over_shards_tenants_and_calls(shop):
    app, tenants = await adopted(shop, swept=False, tenants=None), ("one", "two")

    async def ask(tenant, keys, subjects):
        return (await app.client.gate(tenant, keys, with_erased=False, subjects=subjects)).allow

    for tenant, shards in zip(tenants, (1, 2), strict=True):
        await app.client.put_tenant(tenant, shards=shards)
    records, asking, expected = [source(f"r{at}", f"p{at}") for at in range(12)], [], []
    for tenant in tenants:
        keys = [result.key for result in await app.client.register(tenant, records)]
        people = [[f"p{at}", f"p{at - at % 3}"] for at in range(12)]
        asking += ask(tenant, keys, None), ask(tenant, keys * 50, people * 50), ask(tenant, keys, None)
        expected += [True] * 12, [True, False, False] * 200, [True] * 12
    assert await asyncio.gather(*asking) == expected
    with pytest.raises((Refused, ValueError), match="one list for each key"):
        await app.client.call(b"POST", "/v1/tenants/one/gate", dict, b'{"keys": ["a", "b"], "subjects": [["p"]]}')


@simulated(shards=3)
async def test_a_records_people_outlast_a_restore_a_redaction_a_spread_and_failovers(shop):
    app, crowd = await adopted(shop), [f"p{at}" for at in range(40)]
    await shop.put(*(record(f"r{at}", "text " * 200) for at in range(40)))
    await app.publish("early", source("a", "bob"))
    snapshot = await shop.snapshot()
    app.rows["early"]["sources"][0]["subjects"] = ["bob", "cy"]
    await app.purger.run_once(check=True)
    await go_back(shop, snapshot)
    await sweep(app)
    for person in crowd:
        await app.publish("crowd", source("c", person))
    app.rows["crowd"]["sources"][0]["subjects"] = crowd
    await shop.put(record("d", "more", who="dee", revision=1))
    [redacted] = (await shop.put(record("d", "less", who="eve", revision=2, redact=True))).results
    for person in "dee", "eve":
        app.write(f"{person}'s", [source("d", person, 2)], [redacted.key])
    await shop.spread(3)
    for machine in shop.world.machines.values():
        assert await shown(app) == {"early", "crowd", "eve's"}
        machine.kill(power=False)
        machine.start()
        await shop.settle()
    await shop.erase("p39")
    assert await shown(app) == {"early", "eve's"}
