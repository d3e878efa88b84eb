"""The console says only what is true."""

import itertools
import re
import time

import pytest
from playwright.sync_api import expect

from efface.client import Client, Record
from tests.console.test_console import path, sign_in, total
from tests.http.live import PATIENCE_S
from tests.proxies import proxy

INES = "ines@example.com"


def load(api, tenant):
    rows = {
        "T-1": ([INES, "u7"], "My new number is 555 0142."),
        "T-2": (["omar"], f"{INES} wrote: 555 0142"),
        "T-3": (["U7 "], "Hello"),
    }
    records = [{"id": id, "subjects": who, "chunks": [{"text": text}]} for id, (who, text) in rows.items()]
    api.ok("POST", path(tenant, "records"), {"records": records})


def preview(page, tenant, ids, reference=""):
    page.get_by_label("Tenant").fill(tenant)
    page.get_by_label("Ids").fill(ids)
    page.get_by_label("Reference").fill(reference)
    page.get_by_role("button", name="Preview").click()
    expect(page.get_by_role("heading", name="What will be erased")).to_be_visible()


@pytest.fixture
def erasing(page, cluster, api, tenant):
    load(api, tenant)
    sign_in(page, cluster.token, "New erasure")
    return page


def test_near_ids_and_mentions_are_shown_and_a_typo_is_left_out(erasing, api, tenant):
    page = erasing
    preview(page, tenant, "Ines@Example.com\nu7\ntypo")
    expect(page.locator(".ids li")).to_have_text(["U7\u2423", "T-2"])
    expect(page.get_by_text("Other people share")).to_have_count(0)
    expect(page.get_by_text("In all: 1 record and")).to_be_visible()
    page.get_by_role("button", name="Erase 2 targets").click()
    expect(page.get_by_role("checkbox", name="other people")).to_be_focused()
    page.get_by_role("button", name="Include them").click()
    page.get_by_role("button", name="Erase 3 targets").click()
    expect(page.get_by_text("Left out 1 target")).to_be_visible()
    assert (total(api, tenant), api.ask("GET", path(tenant, "records/T-3"))[0]) == (3, 404)
    preview(page, tenant, INES, " CASE-100 ")
    page.get_by_role("button", name="Erase 1 target").click()
    page.get_by_role("link", name="Follow the purge").click()
    expect(page.locator("dl")).to_contain_text("Removed1 recordReferenceCASE-100")
    expect(page.locator(".ids li")).to_have_text(["T-2"])


def test_enter_ticks_a_box_and_erases_nobody(erasing, api, tenant):
    page = erasing
    preview(page, tenant, "u7\ntypo")
    for name in "other people", "Also block":
        page.get_by_role("checkbox", name=name).press("Enter")
        expect(page.get_by_role("checkbox", name=name)).to_be_checked()
    expect(page.get_by_role("button", name="Erase 2 targets")).to_be_enabled()
    assert total(api, tenant) == 0


def test_a_click_that_was_meant_for_include_them_erases_nobody(erasing, api, tenant):
    page, sent = erasing, []
    is_erasing = re.compile("/v1/tenants/.*/erasures").search  # the list of erasures is polled with a POST too
    page.on("request", lambda sends: sends.method == "POST" and is_erasing(sends.url) and sent.append(sends))
    page.clock.install()
    preview(page, tenant, "u7")
    page.clock.pause_at(time.time() + PATIENCE_S)
    page.get_by_role("button", name="Include them").click()
    erase = page.get_by_role("button", name="Erase 2 targets")
    erase.click(force=True)
    page.clock.resume()
    expect(erase).to_be_enabled()
    erase.dispatch_event("click", {"detail": 2, "cancelable": True})
    assert not sent
    erase.click()
    expect(page.get_by_text("Blocked 2 targets")).to_be_visible()
    assert len(sent) == 1


def test_a_typo_that_is_blocked_is_said_to_have_found_nothing(erasing, tenant):
    page = erasing
    preview(page, tenant, "omar\ntypo", "CASE-1")
    expect(page.get_by_text("may have gone with someone else's erasure")).to_be_visible()
    page.get_by_role("checkbox", name="Also block").check()
    page.get_by_role("button", name="Erase 2 targets").click()
    expect(page.get_by_text("No stored record matched 1 target")).to_be_visible()
    preview(page, tenant, "omar\ntypo", "CASE-2")
    page.get_by_role("button", name="Erase 2 targets").click()
    page.get_by_role("link", name="Follow the purge").click()
    expect(page.get_by_text("2 of 2 erasures complete")).to_be_visible()
    expect(page.locator("tbody td:nth-child(5)")).to_have_text(["nothing found", "1 record"])
    page.locator("td a").first.click()
    expect(page.get_by_text("Nothing was found, so nothing was erased")).to_be_visible()


def test_the_form_does_not_say_that_nothing_was_found_where_nobody_can_tell(page, cluster, tenant):
    mailings = [["ada", *(f"p{m}_{at}" for at in range(999))] for m in range(33)]
    with Client(cluster.client_toml) as client:
        client.put_records(tenant, [Record(f"m{m}", people) for m, people in enumerate([*mailings, ["cy"]])])
        client.erase(tenant, "ada").wait()
    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, "cy\np0_1")
    page.get_by_role("checkbox", name="Also block").check()
    page.get_by_role("button", name="Erase 2 targets").click()
    expect(page.get_by_text("No stored record matched 1 target")).to_contain_text("with someone else's erasure")
    assert page.get_by_text("Nothing was found").count() == 0


def test_a_record_of_one_person_is_not_called_shared(erasing, tenant):
    erasing.get_by_label("Target").select_option(label="Record")
    preview(erasing, tenant, "T-2")
    expect(erasing.get_by_role("alert")).to_have_text("What is erased belongs to 1 person. Each record goes whole.")


def test_nothing_can_be_edited_while_an_erasure_is_sent_and_a_failure_shows(erasing, tenant):
    page, held = erasing, []
    preview(page, tenant, "omar")
    page.route("**/erasures?*", lambda route: held.append(route), times=1)
    page.get_by_role("button", name="Erase 1 target").click()
    expect(page.get_by_text("Sending the erasure")).to_be_visible()
    expect(page.get_by_label("Ids")).to_be_disabled()
    while not held:
        page.wait_for_timeout(10)
    held[0].fulfill(status=502, body="<html>Bad Gateway</html>")
    expect(page.get_by_text("safe to send again. A proxy answered in place of the node, with HTTP 502")).to_be_visible()
    page.get_by_role("button", name="Erase 1 target").click()
    expect(page.get_by_text("Blocked 1 target")).to_be_visible()


@pytest.mark.parametrize("is_scoped", [False, True])
def test_through_a_proxy_no_id_is_logged_and_its_loss_shows(browser, cluster, api, tenant, tmp_path, is_scoped):
    tenant = f"../{tenant}/.."
    load(api, tenant)
    token = api.ok("POST", "/v1/tokens", {"role": "erase", "tenant": tenant if is_scoped else None})["token"]
    with browser.new_page() as page:
        with proxy("nginx with a slash", cluster.urls[0], tmp_path) as front:
            page.goto(front.url)
            sign_in(page, token, "Lineage")
            if not is_scoped:
                page.get_by_label("Tenant").fill(tenant)
            page.get_by_label("Id").fill(INES)
            page.keyboard.press("Enter")
            expect(page.get_by_role("img", name="1 record, 1 chunk")).to_be_visible()
            if not is_scoped:
                page.get_by_role("link", name="Cluster").click()
                expect(page.get_by_text("Healthy: 4 shards")).to_be_visible()
        expect(page.get_by_text("What is shown may be out of date")).to_be_visible()
        expect(page.get_by_text("Healthy")).to_have_count(0)
    logged = front.log.read_text()
    assert "lookup/lineage" in logged and "ines" not in logged


def test_a_typo_that_was_blocked_is_not_later_called_erased(erasing, api, tenant):
    reply = api.ok("POST", path(tenant, "erasures"), {"targets": [{"subject": "omar"}, {"subject": "omra"}]})
    for erasure in reply["erasures"]:
        api.wait_complete(erasure["id"])  # while it is being counted, nobody can tell what it took
    preview(erasing, tenant, "omar\nomra")
    expect(erasing.get_by_text("already blocked, no match")).to_have_count(1)
    expect(erasing.get_by_text("already blocked, had records")).to_have_count(1)


def test_a_list_of_near_ids_that_is_cut_is_not_counted_as_whole(erasing, api, tenant):
    spellings = ["".join(letters) for letters in itertools.product(*zip("abcdefghij", "ABCDEFGHIJ", strict=True))]
    for half in spellings[:512], spellings[512:]:
        api.ok("POST", path(tenant, "records"), {"records": [{"id": half[0], "subjects": half}]})
    preview(erasing, tenant, spellings[0])
    expect(erasing.get_by_text("At least 1,000 stored ids are spelled almost the same")).to_be_visible()
