"""The console shows the outside stores that an erasure waits for, and what their receipts leave out."""

import re
import uuid

import pytest
from playwright.sync_api import expect

from efface.client import Client
from efface.outside import Fields, OtherCopy, Purger
from efface.outside.memory import MemoryStore
from tests.console.test_console import sign_in
from tests.console.test_truth import preview
from tests.snapshots.living import until

MISMATCH = re.compile("mistyped|no match|matche[sd] nothing|nothing matches|check its name", re.IGNORECASE)


def expect_partly_verified(page):
    expect(page.get_by_text("The copies that the cluster could check are gone")).to_be_visible()
    expect(page.get_by_text("Every copy is verified gone")).to_have_count(0)


def test_a_store_is_waited_for_and_then_shown_with_its_level(page, cluster, tenant):
    name = f"db-{uuid.uuid4().hex[:8]}"
    with Client(cluster.client_toml) as client:
        client.put_custodian(name, [tenant])
        [erasure] = client.erase(tenant, "ann", allow_unknown_tenant=True).ids
        sign_in(page, cluster.token, "Erasures")
        page.evaluate("hash => location.hash = hash", f"#erasure?id={erasure}")
        expect(page.get_by_role("row", name=name)).to_contain_text("has yet to sweep its store")
        client.custodian_receipts(name, [{"token": client.custodian_work(name).sweep, "remaining": 0}])
        [task] = until(lambda: client.custodian_work(name).tasks)
        client.custodian_receipts(name, [{"token": task.token, "remaining": 0}], copies=[OtherCopy("view", "old")])
        expect(page.get_by_role("alert").filter(has_text=f"could not check {name}: view old.")).to_be_visible()
        expect(page.get_by_role("row", name=f"{name}: view old")).to_contain_text("may still hold the rows")
        expect(page.get_by_text("covered as of its receipt, and later only for fenced writes")).to_be_visible()
        expect(page.get_by_role("row", name=f"{name} attested logical")).to_contain_text("write-ahead logs")
        expect_partly_verified(page)
        client.retire_custodian(name)


def test_beside_a_purger_neither_its_store_nor_an_abandoned_one_is_called_verified(page, cluster, api, tenant):
    purged, given_up = (f"db-{uuid.uuid4().hex[:8]}" for _ in range(2))
    rows = {who: {"ticket": f"of {who}", "person": who} for who in ("ann", "bob")}
    with Client(cluster.client_toml) as client:
        for name in purged, given_up:
            client.put_custodian(name, [tenant])
        purger = Purger(client, purged, MemoryStore(rows, Fields(tenant=tenant, record="ticket", subjects=("person",))))
        until(lambda: purger.run_once() and not client.custodian(purged).owes_sweep)
        [erasure] = client.erase(tenant, "ann").ids
        client.retire_custodian(given_up, abandon=True)
        until(lambda: purger.run_once() and client.erasure(erasure).state == "complete")
        client.retire_custodian(purged)
    assert list(rows) == ["bob"]
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "audit", "tenant": tenant})["token"])
    assert f"not checked: {given_up}" in page.get_by_role("row", name=erasure[:12]).text_content()
    page.get_by_role("link", name=erasure[:12]).click()
    expect(page.get_by_role("alert").filter(has_text=f"could not check {given_up}.")).to_be_visible()
    expect(page.get_by_role("alert").filter(has_text=f"The deletion from {purged} was reported")).to_be_visible()
    expect_partly_verified(page)


def test_an_abandoned_store_alone_keeps_an_erasure_from_being_called_verified(page, cluster, api, tenant):
    with Client(cluster.client_toml) as client:
        client.put_records(tenant, [{"id": "of ann", "subjects": ["ann"]}])
        client.put_custodian(given_up := f"db-{uuid.uuid4().hex[:8]}", [tenant])
        erasing = client.erase(tenant, "ann")
        client.retire_custodian(given_up, abandon=True)
        erasing.wait(120)
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "audit", "tenant": tenant})["token"])
    page.get_by_role("link", name=erasing.ids[0][:12]).click()
    expect(page.get_by_role("alert").filter(has_text=f"could not check {given_up}.")).to_be_visible()
    expect_partly_verified(page)
    page.get_by_role("link", name="Find").click()
    page.get_by_label("Ids").fill("ann")
    page.get_by_role("button", name="Find erasures").click()
    expect(page.get_by_text(f"not checked: {given_up}")).to_be_visible()


@pytest.mark.parametrize(("field", "caveat"), [("revoked", "did not inspect n4"), ("abandoned", "could not check n4")])
def test_a_node_that_was_not_inspected_is_not_called_verified(page, cluster, api, tenant, field, caveat):
    """The node is added to the real reply."""
    with Client(cluster.client_toml) as client:
        [erasure] = client.erase(tenant, "ann", allow_unknown_tenant=True).wait()
    status = api.ok("GET", path := f"/v1/erasures/{erasure.id}") | {field: ["n4"]}
    page.route(f"**{path}", lambda route: route.fulfill(json=status))
    sign_in(page, cluster.token, "Erasures")
    page.evaluate("hash => location.hash = hash", f"#erasure?id={erasure.id}")
    expect(page.get_by_text(caveat)).to_be_visible()
    expect_partly_verified(page)


def test_the_clusters_page_names_a_custodian_that_holds_up_erasures(page, cluster, api):
    """A node warns only after a minute, so its warning is added to the real reply."""
    status = api.ok("GET", "/v1/cluster") | {"healthy": True, "warnings": ["the custodian db holds up erasures"]}
    page.route("**/v1/cluster", lambda route: route.fulfill(json=status))
    sign_in(page, cluster.token, "Cluster")
    expect(page.get_by_text("the custodian db holds up erasures")).to_be_visible()
    expect(page.get_by_text("Healthy:")).to_have_count(0)


@pytest.mark.parametrize(("choice", "is_erased"), [("Erase the ids", True), ("Leave those ids out", False)])
def test_an_id_that_may_be_in_an_unread_store_is_no_mismatch_and_is_asked_about(
    page, cluster, tenant, choice, is_erased
):
    with Client(cluster.client_toml) as client:
        client.put_records(tenant, [{"id": "of bob", "subjects": ["bob"]}])
        client.put_custodian(name := f"db-{uuid.uuid4().hex[:8]}", [tenant])
        sign_in(page, cluster.token, "New erasure")
        preview(page, tenant, "ann\nbob")
        expect(page.get_by_text(f"Rows of {name} are unread")).to_be_visible()
        expect(page.get_by_role("row", name="ann")).to_contain_text("may be in an unread store")
        expect(page.get_by_text(MISMATCH)).to_have_count(0)
        page.get_by_role("button", name="Erase 2 targets").click()
        expect(page.get_by_role("radio", name="Erase the ids")).to_be_focused()
        page.get_by_role("radio", name=choice).check()
        page.get_by_role("button", name=f"Erase {1 + is_erased} target").click()
        expect(page.get_by_role("heading", name="Blocked", exact=True)).to_be_visible()
        expect(page.get_by_role("alert").filter(has_text=name)).to_be_visible()
        expect(page.get_by_text(MISMATCH)).to_have_count(0)
        assert [bool(each) for each in client.find_erasures(tenant, "ann", "bob")] == [is_erased, True]
        client.retire_custodian(name, abandon=True)


def test_a_tenant_whose_only_store_is_unread_is_not_called_mistyped(page, cluster, tenant):
    with Client(cluster.client_toml) as client:
        client.put_custodian(name := f"db-{uuid.uuid4().hex[:8]}", [tenant])
        sign_in(page, cluster.token, "Lineage")
        page.get_by_label("Tenant").fill(tenant)
        page.get_by_label("Id", exact=True).fill("ann")
        page.get_by_role("button", name="Show lineage").click()
        expect(page.get_by_text(f"Rows of {name} are unread")).to_be_visible()
        page.get_by_role("link", name="New erasure").click()
        expect(page.get_by_label("Ids")).to_be_visible()
        preview(page, tenant, "ann")
        expect(page.get_by_text(MISMATCH)).to_have_count(0)
        page.get_by_role("checkbox", name="Erase the ids").check()
        page.get_by_role("button", name="Erase 1 target").click()
        expect(page.get_by_text("The erasure waits for that.")).to_be_visible()
        client.retire_custodian(name, abandon=True)


def test_every_page_names_a_custodian_that_holds_up_erasures(page, api, tenant):
    delays = api.ok("GET", "/v1/delays") | {"custodians": ["db"]}
    page.route("**/v1/delays", lambda route: route.fulfill(json=delays))
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "erase", "tenant": tenant})["token"], "Find")
    expect(page.get_by_role("alert").filter(has_text="until the purger of db does its work")).to_be_visible()
