"""A request waits until the outside stores are read, and erases her wherever their rows name her."""

import pytest

from efface.outside import purger
from tests.simulation.outside_stores.test_outside_stores import sweep
from tests.simulation.outside_stores.test_purger import row, shared
from tests.simulation.plain import record
from tests.simulation.policies.test_requests import ADA, alias, erasure
from tests.simulation.scripted import reach, simulated

ORDER = "blocked", "purging", "verifying", "complete"


async def open_store(shop):
    await sweep(app := await shared(shop))
    await shop.store(record("hers", "text", who="u1"))
    await alias(shop, "u1", ADA)
    return app


async def finished(shop, app, id="DSR-1", **options):
    states = []

    async def look():
        await app.purger.run_once(**options)
        states.append((status := await shop.ask("get_request", id=id)).state)
        return status.state == "complete" and status

    status = await reach("the request to complete", look)
    assert states == sorted(states, key=ORDER.index)
    return status


@pytest.mark.parametrize("tenants", ["*", ["tenant", "unread", "clean"]])
@simulated()
async def test_she_is_erased_where_only_unread_rows_name_her_and_nowhere_else(shop, tenants):
    app = await open_store(shop)
    app.rows.update(alone=row("unread", "Ada@Example.org"), beside=row("tenant", ADA), his=row("clean"))
    app.rows["elsewhere"] = row("unlisted", ADA)
    assert (await shop.ask("create_request", erasure(tenants=tenants))).unread_stores == ["store"]
    status = await finished(shop, app)
    await app.purger.run_once(check=True)
    is_all = tenants == "*"
    assert set(app.rows) == ({"his"} if is_all else {"his", "elsewhere"})
    assert (status.tenants, len(status.erasures), status.unread_stores) == (2 + is_all, 3 + is_all, [])
    app.rows["returned"] = row("clean", ADA)
    await app.purger.run_once(check=True)
    assert app.rows["returned"]["keys"]
    assert await shop.ask("get_request", id="DSR-1") == status


@simulated()
async def test_it_waits_for_a_row_that_cannot_be_read_but_holds_up_no_erasure(shop):
    app = await open_store(shop)
    app.rows["faulty"] = row("unread") | {"sources": [{"id": "r", "subjects": []}]}
    [own] = (await shop.ask("create_request", erasure())).erasures

    async def is_erased():
        await app.purger.run_once()
        return (await shop.ask("get_erasure", id=own)).state == "complete"

    await reach("her erasure to complete", is_erased)
    status = await shop.ask("get_request", id="DSR-1")
    assert (status.state, status.unread_stores) == ("verifying", ["store"])
    app.rows["faulty"] = row("unread", ADA)
    await finished(shop, app)
    assert not app.rows


@simulated()
async def test_a_request_that_comes_during_a_read_voids_none_and_gets_the_next(shop, monkeypatch):
    app, confirm = await open_store(shop), purger.AsyncPurger._confirm
    await shop.store(record("his", "text", who=(ben := "ben@example.org")))
    await shop.ask("create_request", erasure())

    async def ask_meanwhile(*arguments):
        app.rows["late"] = row("unread", ben)
        await shop.ask("create_request", erasure(ben, id="DSR-2"))
        await confirm(*arguments)

    with monkeypatch.context() as patched:
        patched.setattr(purger.AsyncPurger, "_confirm", ask_meanwhile)
        await app.purger.run_once()
    waits = [(await shop.ask("get_request", id=id)).unread_stores for id in ("DSR-1", "DSR-2")]
    assert waits == [[], ["store"]]
    await finished(shop, app, "DSR-2", may_rest=True)
    assert not app.rows


@simulated()
async def test_a_faulty_row_holds_up_only_the_requests_for_its_tenant(shop):
    app = await open_store(shop)
    await shop.store(record("his", "text", who=(ben := "ben@example.org")))
    app.rows["faulty"] = row("unread") | {"sources": [{"id": "r", "subjects": []}]}
    await shop.ask("create_request", erasure(ben, id="BOTH", tenants=["tenant", "unread"]))
    await app.purger.run_once()
    await shop.ask("create_request", erasure(tenants=["tenant"]))
    await finished(shop, app)
    assert (await shop.ask("get_request", id="BOTH")).unread_stores == ["store"]
    app.rows["faulty"] = row("unread", ben)
    assert (await finished(shop, app, "BOTH")).tenants == 2
    assert not app.rows
