"""Legal holds are placed and released in the console, and no page calls a held person blocked."""

from urllib.parse import quote, urlencode

import pytest
from playwright.sync_api import expect

from tests.console import test_requests
from tests.console.test_console import activate, path, sign_in, tab_to
from tests.console.test_officer import erase
from tests.console.test_slow_links import UNAVAILABLE
from tests.console.test_truth import preview

HOLD = "LIT/<b>7</b>?"
ESCAPED = quote(HOLD, safe="")


@pytest.fixture(autouse=True)
def loaded(api, tenant):
    people = {"T-1": ["ann", "bob"], "T-2": ["bob"], "T-3": ["cy"]}
    records = [{"id": id, "subjects": who, "chunks": [{"text": "hi"}]} for id, who in people.items()]
    api.ok("POST", path(tenant, "records"), {"records": records})
    yield
    for hold in api.ok("GET", f"/v1/holds?{urlencode({'tenant': tenant})}")["holds"]:
        api.ok("DELETE", path(tenant, f"holds/{quote(hold['id'], safe='')}"))


@pytest.fixture
def held(api, tenant):
    """Ann is held, and so is Bob, who shares a record with her."""
    api.ok("PUT", path(tenant, f"holds/{ESCAPED}"), {"targets": [{"subject": "ann"}]})


def token(api, tenant, *roles):
    return api.ok("POST", "/v1/tokens", {"roles": roles, "tenant": tenant})["token"]


def served(api, tenant):
    return [id for id in ("T-1", "T-2", "T-3") if api.ask("GET", path(tenant, f"records/{id}"))[0] == 200]


def test_a_hold_is_placed_listed_and_released_by_keyboard(page, api, tenant):
    erase(api, tenant, ["cy"])
    page.set_viewport_size({"width": 360, "height": 800})
    sign_in(page, token(api, tenant, "legal"))
    expect(page.locator("nav a")).to_have_text(["Holds"])
    expect(page.get_by_text("No hold.")).to_be_visible()
    for label, text in ("Case number", HOLD), ("Ids", "ann\ncy\nanne"):
        tab_to(page, page.get_by_label(label))
        page.keyboard.type(text)
    activate(page, "button", "Place the hold")
    expect(page.get_by_text("found records of 1 target to keep")).to_be_visible()
    for title, id in ("Already erased", "cy"), ("Unmatched", "anne"):
        expect(page.get_by_role("group", name=title)).to_have_text(id)
    assert api.ask("POST", path(tenant, "erasures"), {"targets": [{"subject": "bob"}]})[0] == 202
    expect(page.get_by_role("cell").nth(4)).to_have_text("1")
    expect(page.get_by_role("row").filter(has_text=HOLD)).to_contain_text("in force")
    page.get_by_role("button", name="Release…").press("Enter")
    expect(page.get_by_text("It defers the erasure of 1 target")).to_be_visible()
    assert page.evaluate("document.documentElement.scrollWidth") <= 360
    tab_to(page, typed := page.get_by_label("Type the hold's"))
    page.keyboard.type("yes\n")
    expect(page.get_by_text("Nothing was released")).to_be_visible()
    assert served(api, tenant) == ["T-1"]
    typed.fill(HOLD)
    page.keyboard.press("Enter")
    expect(page.get_by_text("is released, which has begun 1 erasure")).to_be_visible()
    expect(page.get_by_text("No hold.")).to_be_visible()
    assert served(api, tenant) == []


def test_a_hold_that_is_refused_or_unanswered_is_not_called_placed(page, api, tenant, held):
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    sign_in(page, token(api, tenant, "legal"))
    page.route("**/holds/LIT-8?*", lambda route: route.fulfill(**UNAVAILABLE))
    for number, ids, message in [
        (HOLD, "cy", "A hold with this id has other targets"),
        ("for ines@example.net", "cy", "holds an e-mail address"),
        ("..", "cy", "only dots"),
        ("LIT-9", "cy\n\na@x.org, b@x.org", "Line 3 may name several people"),
        ("LIT-8", "cy", "The hold may not be in force"),
    ]:
        page.get_by_label("Case number").fill(number)
        page.get_by_label("Ids").fill(ids)
        page.get_by_role("button", name="Place the hold").click()
        expect(page.get_by_role("alert").filter(has_text=message)).to_be_visible()
        expect(page.get_by_role("heading", name="Placed")).to_have_count(0)
    assert not [url for url in urls if "ines" in url]


def test_an_auditor_pages_through_a_tenants_holds_and_can_change_none(page, api, tenant):
    for number in range(26):
        api.ok("PUT", path(tenant, f"holds/LIT-{number}"), {"targets": [{"record": "T-3"}]})
    sign_in(page, token(api, None, "audit"), "Holds")
    page.get_by_label("Only those of").fill(tenant)
    page.keyboard.press("Enter")
    expect(page.get_by_role("row").filter(has_text=tenant)).to_have_count(25)
    page.get_by_role("button", name="Newer").click()
    expect(page.locator("tbody tr")).to_have_count(1)
    expect(page.locator("main button")).to_have_text(["Filter", "Older", "Newer"])


def test_no_page_calls_a_deferred_target_blocked_or_its_case_whole(page, api, tenant, held):
    sign_in(page, token(api, tenant, "admin"), "New erasure")
    page.get_by_label("Target").select_option(label="Whole tenant")
    page.get_by_role("button", name="Preview").click()
    expect(page.get_by_text("cannot be erased until its legal holds are released")).to_contain_text(HOLD)
    page.get_by_label("Target").select_option(label="Person")
    page.get_by_label("Ids").fill("cy\nbob")
    page.get_by_label("Reference").fill("CASE-3")
    page.get_by_role("button", name="Preview").click()
    expect(page.locator("tbody tr").first).to_contain_text(f"held by {HOLD}")
    page.get_by_role("button", name="Erase 2 targets").click()
    expect(page.get_by_role("heading", name="Partly deferred")).to_be_visible()
    expect(page.get_by_role("group", name="Deferred")).to_have_text(f"bobheld by {HOLD}")
    expect(page.get_by_text("Blocked 1 target")).to_be_visible()
    assert served(api, tenant) == ["T-1"]

    page.get_by_role("link", name="Erasures", exact=True).click()
    expect(page.get_by_role("heading", name="Progress")).to_be_visible()
    page.get_by_label("Reference").fill("CASE-3")
    page.keyboard.press("Enter")
    expect(deferral := page.get_by_text("A legal hold defers an erasure of this case")).to_have_count(1)
    page.get_by_role("button", name="Download the certificates").click()
    expect(deferral).to_have_count(2)
    for title, label, button in ("Find", "Ids", "Find erasures"), ("Lineage", "Id", "Show lineage"):
        page.get_by_role("link", name=title).click()
        page.get_by_label(label, exact=True).fill("bob")
        page.get_by_role("button", name=button).click()
        expect(page.get_by_text(f"held by {HOLD}")).to_be_visible()


def test_a_hold_that_comes_after_the_preview_still_shows(page, cluster, api, tenant):
    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, "ann")
    api.ok("PUT", path(tenant, "holds/LIT-8"), {"targets": [{"everything": True}]})
    page.get_by_role("button", name="Erase 1 target").click()
    expect(page.get_by_role("heading", name="Deferred", exact=True)).to_be_visible()
    expect(page.locator("main .good")).to_have_count(0)
    assert "T-1" in served(api, tenant)


def test_a_held_request_says_so_and_goes_on_after_the_release(page, api, tenant, held):
    sign_in(page, token(api, tenant, "erase"), "Requests")
    test_requests.preview(page, "erasure", "DSR-7", "bob")
    expect(page.get_by_text("would defer the erasure of 1 subject")).to_be_visible()
    page.get_by_role("button", name="Erase 1 subject").click()
    expect(page.locator("dl")).to_contain_text("Stateheld")
    expect(page.get_by_text("A held target is not hidden")).to_be_visible()
    expect(page.locator("main .good, main button")).to_have_count(0)
    api.ok("DELETE", path(tenant, f"holds/{ESCAPED}"))
    expect(page.locator("dl")).to_contain_text("Statecomplete")
    page.get_by_role("button", name="Download the certificates").click()
    expect(page.get_by_text("Saved all 2 certificates")).to_be_visible()
