"""What an officer needs around an erasure: finding it, proving a case, following a batch up, and plain messages."""

import subprocess
import sys
from datetime import date, timedelta

import pytest
from playwright.sync_api import expect

from tests.console.test_console import activate, path, sign_in, tab_to, total
from tests.console.test_slow_links import UNAVAILABLE, hold, release
from tests.console.test_truth import INES, load, preview

LONG = "maximiliane.musterfrau@support.example.com"


@pytest.fixture(autouse=True)
def loaded(api, tenant):
    load(api, tenant)


def erase(api, tenant, people, reference=None):
    body = {"targets": [{"subject": person} for person in people], "reference": reference}
    return [erasure["id"] for erasure in api.ok("POST", path(tenant, "erasures"), body)["erasures"]]


def test_an_auditor_finds_an_erasure_by_keyboard(page, api, tenant):
    [erasure] = erase(api, tenant, [INES], "CASE-3")
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "audit", "tenant": tenant})["token"])
    activate(page, "link", "Find")
    tab_to(page, page.get_by_label("Ids"))
    page.keyboard.type(f"{INES.upper()}\nomar")
    activate(page, "button", "Find erasures")
    expect(page.get_by_role("heading", name="1 of 2 targets has an erasure")).to_be_visible()
    activate(page, "link", erasure[:12])
    expect(page.locator("dl")).to_contain_text("CASE-3")
    page.go_back()
    expect(page.get_by_role("row").filter(has_text="omar")).to_contain_text("none")
    page.get_by_role("link", name="Lineage").click()
    page.get_by_label("Id", exact=True).fill(INES)
    page.keyboard.press("Enter")
    expect(page.get_by_role("link", name="See its erasure")).to_have_attribute("href", f"#erasure?id={erasure}")
    assert total(api, tenant) == 1


def test_a_case_is_paged_limited_to_days_and_downloaded(page, cluster, api, tenant, tmp_path):
    first, *_ = erase(api, tenant, [f"p{n}" for n in range(120)], "CASE-4")
    api.wait_complete(first)
    sign_in(page, cluster.token)
    page.get_by_label("Tenant").fill(tenant)
    page.get_by_label("Reference").fill("CASE-4")
    day = date.fromisoformat(api.ok("GET", f"/v1/erasures/{first}")["blocked_at"][:10])
    for last, shown in (day - timedelta(1), "0 erasures"), (day, "120 erasures"):
        page.get_by_label("Last day").fill(str(last))
        page.get_by_role("button", name="Filter").click()
        expect(page.get_by_text(f"Page 1 · {shown}")).to_be_visible()
    page.get_by_role("button", name="Older").click()
    expect(page.get_by_text("Page 2")).to_be_visible()
    page.locator("td a").first.click()
    expect(page.get_by_role("heading", name="Timeline")).to_be_visible()
    page.go_back()
    expect(page.get_by_text("Page 2 · 120 erasures")).to_be_visible()
    with page.expect_download() as download:
        page.get_by_role("button", name="certificates").click()
    download.value.save_as(tmp_path / "case")
    verify = [sys.executable, "-m", "efface", "verify", tmp_path / "case", "--key", cluster.folder / "cluster.pub"]
    assert "valid: 120 erasures" in subprocess.check_output(verify, text=True)


def test_a_batch_keeps_its_follow_up_list_until_it_is_dismissed(page, cluster, tenant):
    sign_in(page, cluster.token, "New erasure")
    pasted = f"{INES}\n{INES.upper()}\nomar\ntypo 1\ntypo 2"
    preview(page, tenant, pasted, "CASE-5")
    page.get_by_role("button", name="Erase 3 targets").click()
    expect(page.get_by_text("Blocked 3 targets")).to_contain_text("there are 2 erasures")
    page.get_by_role("link", name="Follow the purge").click()
    expect(page.get_by_text("Page 1 · 2 erasures")).to_be_visible()
    page.go_back()
    expect(page.get_by_label("Not erased")).to_have_value("typo 1\ntypo 2")
    expect(page.get_by_label("Ids")).to_have_value(pasted)
    page.get_by_role("link", name="New erasure").click()
    expect(page.get_by_label("Reference")).to_have_value("")
    expect(page.get_by_label("Ids")).to_have_value("")
    preview(page, tenant, "typo 1")
    expect(page.get_by_role("heading", name="Blocked earlier")).to_contain_text("under CASE-5")
    expect(page.get_by_label("Not erased")).to_have_value("typo 1\ntypo 2")
    page.get_by_role("button", name="Dismiss").click()
    expect(page.get_by_label("Not erased")).to_have_count(0)


def test_the_outcome_of_a_batch_that_ends_after_its_page_was_left_is_shown(page, cluster, tenant):
    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, "omar\ntypo")
    late = hold(page, "**/tenants/*/erasures?*")
    page.get_by_role("button", name="Erase 1 target").click()
    route = late()
    for title in "Find", "New erasure":
        page.get_by_role("link", name=title).click()
        expect(page.get_by_role("heading", name=title)).to_be_visible()
    release(page, route)
    expect(page.get_by_label("Not erased")).to_have_value("typo")


def test_repeats_are_named_and_near_spellings_are_taken_one_by_one(page, cluster, api, tenant):
    api.ok("POST", path(tenant, "records"), {"records": [{"id": who, "subjects": [who]} for who in ("Omar", "OMAR")]})
    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, "omar\n\nomar\nomar")
    expect(page.get_by_text("2 lines repeat an earlier one")).to_contain_text("line 3, 4.")
    page.get_by_role("checkbox", name="Include Omar", exact=True).check()
    page.get_by_role("button", name="Include the ticked ones").click()
    expect(page.get_by_text("1 stored id is spelled almost the same")).to_be_visible()
    page.get_by_role("checkbox", name="other people").check()
    page.get_by_role("button", name="Erase 2 targets").click()
    expect(page.get_by_text("Blocked 2 targets")).to_be_visible()
    assert [api.ask("GET", path(tenant, f"records/{id}"))[0] for id in ("T-2", "Omar", "OMAR")] == [404, 404, 200]


def test_every_refusal_is_in_the_forms_words_and_comes_at_the_preview(page, cluster, api, tenant):
    sign_in(page, cluster.token, "New erasure")
    page.get_by_label("Tenant").fill(tenant)
    for ids, reference, message in [
        (" ", "", "The list of ids is empty."),
        ("omar\n\nomar\n" + "x" * 513, "", "Line 4 is longer than 512 characters."),
        ("omar\n\n" + "é" * 300, "", "Line 3: the id is longer than 512 bytes"),
        ("\n".join(map(str, range(10_001))), "", "The list of ids has more than 10,000 lines."),
        ("omar", f"for {INES}", "The reference holds an e-mail address"),
        ("omar\n\nomar\nuser-48213", "for user-48213", "The reference holds the id of line 4,"),
        ("omar", "x" * 257, "The reference is longer than 256 characters."),
    ]:
        page.get_by_label("Ids").evaluate("(box, text) => (box.value = text)", ids)
        page.get_by_label("Reference").fill(reference)
        page.get_by_role("button", name="Preview").click()
        expect(page.get_by_role("alert").filter(has_text=message)).to_be_visible()
    assert total(api, tenant) == 0


def test_a_refusal_of_the_erasure_itself_names_the_line(page, cluster, api, tenant):
    api.ok("POST", path(tenant, "records"), {"records": [{"id": "r", "subjects": ["y\u0131ld\u0131z@x.org"]}]})
    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, "omar\n\nomar\nYILDIZ@x.org")
    for box in page.get_by_role("checkbox").all():
        box.check()
    page.get_by_role("button", name="Erase 2 targets").click()
    expect(page.get_by_text("Line 4 may be the capitals")).to_be_visible()


def test_a_slow_preview_shows_that_it_works(page, cluster, tenant):
    sign_in(page, cluster.token, "New erasure")
    late = hold(page, "**/lineage?*")
    page.get_by_label("Tenant").fill(tenant)
    page.get_by_label("Ids").fill("omar")
    page.get_by_role("button", name="Preview").click()
    expect(page.get_by_role("status")).to_contain_text("Asking the cluster")
    release(page, late())
    expect(page.get_by_role("status")).to_have_count(0)


def test_a_token_may_be_pasted_with_bearer_and_a_metrics_token_is_told_its_role(page, cluster, api):
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "metrics"})["token"])
    expect(page.get_by_role("alert")).to_contain_text("needs a token with the erase, audit, legal or admin role")
    page.reload()
    sign_in(page, f"Bearer {cluster.token}", "Lineage")


def test_a_node_that_cannot_serve_does_not_promise_slow_erasures(page, cluster):
    unhealthy = {"nodes": [], "shards": 4, "healthy": False, "problems": []}
    page.route("**/v1/cluster", lambda route: route.fulfill(json=unhealthy))
    page.route("**/readyz", lambda route: route.fulfill(**UNAVAILABLE))
    sign_in(page, cluster.token, "Cluster")
    expect(page.get_by_text("Not healthy. This node accepts no erasure now.")).to_be_visible()


def test_a_phone_shows_every_cell_and_whole_ids(page, cluster, api, tenant):
    api.ok("POST", path(tenant, "records"), {"records": [{"id": "顧客" * 80, "subjects": [LONG, "bo"]}]})
    page.set_viewport_size({"width": 390, "height": 800})
    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, LONG)
    boxes = [part.bounding_box() for part in page.locator("td, .ids .name").all()]
    assert len(boxes) == 7 and all(box["x"] + box["width"] <= 390 for box in boxes)
    assert boxes[0]["height"] < 60
    assert page.evaluate("[...document.querySelectorAll('html, .scroll')].every((e) => e.scrollWidth <= e.clientWidth)")


def test_only_targets_that_can_be_erased_are_offered(page, cluster):
    sign_in(page, cluster.token, "New erasure")
    assert page.get_by_label("Target").locator("option").all_inner_texts() == ["Person", "Record", "Whole tenant"]


def test_a_separator_is_dropped_after_an_address_and_pointed_out_after_another_id(page, cluster, tenant):
    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, f"{INES};\nInes <{INES}> , \nomar;")
    expect(page.locator("td .name")).to_have_text(["omar;", INES, f"Ines <{INES}>"])
    expect(page.get_by_text("no match")).to_have_text(["no match: note the ; at its end"])
    page.get_by_label("Ids").fill(f"{INES};\na@x.org; b@x.org;")
    page.get_by_role("button", name="Preview").click()
    expect(page.get_by_text("Line 2 may name several people")).to_be_visible()
    page.get_by_role("link", name="Lineage").click()
    page.get_by_label("Id", exact=True).fill(f"{INES};")
    page.get_by_label("Tenant").fill(tenant)
    page.keyboard.press("Enter")
    expect(page.get_by_role("img", name="1 record")).to_be_visible()


def test_on_a_phone_no_time_falls_into_the_timelines_sentences(page, cluster, api, tenant):
    api.wait_complete(erasure := erase(api, tenant, [INES])[0])
    page.set_viewport_size({"width": 360, "height": 800})
    page.goto(f"{cluster.urls[0]}/console#erasure?id={erasure}")
    sign_in(page, cluster.token)
    expect(page.locator(".timeline time")).to_have_count(4)
    for step in page.locator(".timeline li").all():
        time, sentence = (step.locator(part).bounding_box() for part in ("time", "small"))
        assert time["y"] + time["height"] <= sentence["y"] + 1


def test_ordinary_ids_are_shown_as_written_and_can_still_be_told_apart(page, cluster, tenant):
    persian, vietnamese = "\u0639\u0644\u06cc\u200c\u0631\u0636\u0627", "Nguye\u0302\u0303n"
    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, f"{persian}\n{vietnamese}\nom\u200car")
    shown = [persian, persian.replace("\u200c", "[U+200C]"), vietnamese, "Nguye[U+0302][U+0303]n", "om[U+200C]ar"]
    assert page.locator("td .name").all_text_contents() == shown


def test_a_page_that_gets_404_does_not_ask_again(page, cluster):
    asked, unknown = [], "0" * 32
    page.on("request", lambda request: unknown in request.url and asked.append(request))
    sign_in(page, cluster.token, "Erasures")
    page.evaluate("hash => location.hash = hash", f"#erasure?id={unknown}")
    expect(page.get_by_text("There is no erasure with this id")).to_be_visible()
    for _ in range(3):  # the node's health is asked for at the same pace
        page.wait_for_event("request", lambda request: request.url.endswith("/readyz"))
    assert len(asked) == 1
