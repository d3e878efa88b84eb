"""A privacy request across tenants, from its dry run to its proof or its data."""

import json
import subprocess
import sys
import uuid

import pytest
from playwright.sync_api import expect

from tests.console.test_console import activate, path, sign_in, tab_to, total
from tests.console.test_slow_links import UNAVAILABLE, hold, release

LARGE = 2**63 - 1


@pytest.fixture
def address():
    return f"ines.{uuid.uuid4().hex[:8]}@example.net"


@pytest.fixture
def case():
    """A browser or a proxy would change it in a path."""
    return f"../<i>DSR</i>/{''.join(filter(str.isalpha, uuid.uuid4().hex + uuid.uuid4().hex))}"


@pytest.fixture
def other(api, tenant, address):
    """The second of her tenants. The first knows her by a user id, and there she shares a record with Bob."""
    hers = {"id": "T-1", "subjects": ["user-71"], "meta": {"order": LARGE}, "chunks": [{"text": "my parcel"}]}
    api.ok("POST", path(tenant, "records"), {"records": [hers, {"id": "T-2", "subjects": ["user-71", "bob"]}]})
    alias(api, tenant, "user-71", address)
    api.ok("POST", path(other := f"other {tenant}", "records"), {"records": [{"id": "M-1", "subjects": [address]}]})
    return other


def alias(api, tenant, subject, address):
    api.ok("PUT", path(tenant, "aliases"), {"subject": subject, "aliases": [address], "revision": 1})


def preview(page, kind, case, ids):
    page.get_by_label("Type").select_option(kind)
    page.get_by_label("Case number").fill(case)
    page.get_by_label("Ids").fill(ids)
    page.get_by_role("button", name="Preview", exact=True).click()


def is_logged(api, case):
    return api.ask("POST", "/v1/lookup/request", {"id": case})[0] == 200


def downloaded(page, button):
    with page.expect_download() as download:
        page.get_by_role("button", name=button).click()
    return download.value.path()


def test_an_erasure_in_two_tenants_goes_from_dry_run_to_proof(page, cluster, api, tenant, other, address, case):
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "erase"})["token"])
    activate(page, "link", "Requests")
    for label, text in ("Type", "E"), ("Case number", case), ("Ids", f"{address.upper()};"):
        tab_to(page, page.get_by_label(label))
        page.keyboard.type(text)
    activate(page, "button", "Preview")
    cells = [tenant, "user-71", "2", "0", "1 shared", other, address, "1", "0", ""]
    expect(page.get_by_role("cell")).to_have_text(cells)
    assert not is_logged(api, case)
    activate(page, "button", "Erase 2 subjects")
    expect(page.get_by_text("Every match is blocked")).to_be_visible()
    assert [api.ask("GET", path(*its))[0] for its in ((tenant, "records/T-1"), (other, "records/M-1"))] == [404, 404]
    page.reload()
    expect(page.locator("dl")).to_contain_text("StatecompleteMatched3 records in 2 tenants")
    expect(page.locator("td a")).to_have_count(2)
    proof, key = downloaded(page, "Download the certificates"), cluster.folder / "cluster.pub"
    verified = subprocess.check_output([sys.executable, "-m", "efface", "verify", proof, "--key", key], text=True)
    assert "valid: 2 erasures" in verified
    assert not [url for url in [*urls, page.url] if "ines" in url.lower() or "DSR" in url]
    page.get_by_role("link", name="Requests").click()
    expect(page.get_by_label("Ids")).to_have_value("")


def test_her_data_is_saved_whole_and_exact_and_shared_items_are_named(page, api, tenant, other, address, case):
    for first in 0, 600:
        many = [{"id": f"more {n}", "subjects": [address]} for n in range(first, first + 600)]
        api.ok("POST", path(other, "records"), {"records": many})
    answer = {"id": "A-1", "kind": "answer", "text": "soon", "parents": [{"record": "T-1"}]}
    api.ok("POST", path(tenant, "artifacts"), {"artifacts": [answer]})
    sign_in(page, api.ok("POST", "/v1/tokens", {"roles": ["erase", "read"]})["token"], "Requests")
    preview(page, "access", case, address)
    page.get_by_role("button", name="Open the request").click()
    lines = list(map(json.loads, downloaded(page, "Download the data").read_text().splitlines()))
    records = {line["record"]["id"]: line["record"] for line in lines if "record" in line}
    assert (len(lines), len(records), records["T-1"]["meta"]) == (1204, 1203, {"order": LARGE})
    expect(page.get_by_text("Saved 1,203 records and 1 summary")).to_be_visible()
    expect(page.get_by_role("group", name="Shared items").get_by_role("listitem")).to_have_text([f"T-2{tenant}"])
    assert total(api, tenant) == 0


def test_a_download_that_fails_or_outlasts_its_sign_in_saves_nothing(page, cluster, other, address, case):
    saved = []
    page.on("download", lambda download: saved.append(download))
    sign_in(page, cluster.token, "Requests")
    preview(page, "access", case, address)
    page.get_by_role("button", name="Open the request").click()
    page.route("**/request/data", lambda route: route.fulfill(**UNAVAILABLE), times=1)
    page.get_by_role("button", name="Download the data").click()
    expect(page.get_by_text("No majority")).to_be_visible()
    late = hold(page, "**/request/data")
    page.get_by_role("button", name="Download the data").click()
    route = late()
    page.get_by_role("button", name="Sign out").click()
    release(page, route)
    assert (saved, page.evaluate("sessionStorage.length")) == ([], 0)


def test_an_ambiguous_alias_erases_nobody_until_one_is_chosen(page, cluster, api, tenant, other, address, case):
    alias(api, tenant, "bob", address)
    sign_in(page, cluster.token, "Requests")
    preview(page, "erasure", case, address)
    expect(page.get_by_text("this request would be refused")).to_be_visible()
    expect(page.get_by_role("button", name="Erase")).to_have_count(0)
    page.get_by_role("button", name="Preview the rest").click()
    expect(page.get_by_role("cell")).to_have_text([other, address, "1", "0", ""])
    page.get_by_label("Tenants").fill("")
    preview(page, "erasure", case, address)
    page.get_by_role("row").filter(has_text="bob").get_by_role("button", name="Choose").click()
    page.get_by_role("button", name="Erase 1 subject").click()
    expect(page.locator("dl")).to_contain_text("1 record in 1 tenant")
    assert [api.ask("GET", path(tenant, f"records/{id}"))[0] for id in ("T-1", "T-2")] == [200, 404]


def test_a_request_that_matches_nobody_is_never_called_blocked(page, cluster, api, tenant, other, address, case):
    sign_in(page, cluster.token, "Requests")
    page.get_by_label("Tenants").fill(f"{tenant}\nno such tenant")
    preview(page, "erasure", case, f"x{address}")
    expect(page.get_by_text("1 listed tenant never held data")).to_be_visible()
    page.get_by_role("button", name="Log the request").click()
    expect(page.get_by_role("checkbox")).to_be_focused()
    page.get_by_role("checkbox").check()
    page.get_by_role("button", name="Log the request").click()
    expect(page.locator("dl")).to_contain_text("StateunmatchedMatchednobody")
    expect(page.get_by_text("nothing was blocked or found")).to_be_visible()
    expect(page.locator("main .good, main button")).to_have_count(0)
    page.get_by_role("link", name="Requests").click()
    preview(page, "erasure", case, address)
    expect(page.get_by_role("heading", name="This case number is taken")).to_be_visible()
    expect(page.get_by_role("button", name="Erase")).to_have_count(0)


def test_refusals_are_in_the_forms_words_and_an_edit_withdraws_the_dry_run(page, cluster, api, other, address, case):
    sign_in(page, cluster.token, "Requests")
    for number, ids, message in [
        (case, f"{address}\n\nuser-71", "Line 3 is no e-mail address or international phone number"),
        (case, "a@x.org, b@x.org", "Line 1 may name several people"),
        (case, "\n".join(f"p{n}@x.org" for n in range(17)), "The list of ids has more than 16 lines."),
        (f"for {address}", address, "The case number holds an e-mail address"),
        (" ", address, "Give a case number."),
    ]:
        preview(page, "erasure", number, ids)
        expect(page.get_by_role("alert").filter(has_text=message)).to_be_visible()
    preview(page, "erasure", case, address)
    expect(page.get_by_role("button", name="Erase 2 subjects")).to_be_visible()
    page.get_by_label("Type").select_option("access")
    expect(page.get_by_role("button", name="Erase")).to_have_count(0)
    assert not is_logged(api, case)


def test_a_request_that_fails_after_its_page_was_left_is_reported(page, cluster, other, address, case):
    sign_in(page, cluster.token, "Requests")
    preview(page, "erasure", case, address)
    expect(erase := page.get_by_role("button", name="Erase 2 subjects")).to_be_visible()
    late = hold(page, "**/v1/requests")
    erase.click()
    route = late()
    page.get_by_role("link", name="Lineage").click()
    expect(page.get_by_role("heading", name="Lineage")).to_be_visible()
    route.fulfill(**UNAVAILABLE)
    expect(page.get_by_text(f"The request {case} failed after you left its page")).to_be_visible()


def test_a_tenants_request_stays_in_it_and_an_auditor_can_only_look_it_up(page, api, tenant, other, address, case):
    page.set_viewport_size({"width": 360, "height": 800})
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "erase", "tenant": tenant})["token"], "Requests")
    preview(page, "access", case, address)
    expect(page.get_by_text("1 subject in 1 tenant")).to_be_visible()
    assert page.evaluate("document.documentElement.scrollWidth") <= 360
    page.get_by_role("button", name="Open the request").click()
    expect(page.get_by_text("needs both the erase and the read role")).to_be_visible()
    page.get_by_role("button", name="Sign out").click()
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "audit"})["token"])
    expect(page.get_by_text("Look a request up")).to_be_visible()
    page.get_by_role("navigation").get_by_role("link", name="Requests").click()
    page.get_by_label("Request", exact=True).fill(case)
    page.keyboard.press("Enter")
    expect(page.get_by_text("There is no such request")).to_be_visible()
    expect(page.get_by_role("heading", name="New request")).to_have_count(0)
    page.get_by_label("Made by a token of").fill(tenant)
    page.keyboard.press("Enter")
    expect(page.locator("dl")).to_contain_text("2 records in 1 tenant")


def test_a_request_that_leaves_out_a_near_id_is_not_shown_as_a_success(page, cluster, api, tenant, address, case):
    records = [{"id": "M-1", "subjects": [address]}, {"id": "M-2", "subjects": [address.replace("@", "+shop@")]}]
    api.ok("POST", path(tenant, "records"), {"records": records})
    sign_in(page, cluster.token, "Requests")
    preview(page, "erasure", case, address)
    page.get_by_role("button", name="Erase 1 subject").click()
    expect(page.get_by_text("may have been left out")).to_be_visible()
    expect(page.get_by_text("Every match is blocked")).to_have_count(0)
