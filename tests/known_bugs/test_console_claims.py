"""The console says something untrue, in a real browser. A failed `expect` is an assertion, so no set-up uses one."""

import contextlib
import json
import re

import msgspec
import pytest
from playwright.sync_api import TimeoutError as PlaywrightTimeout

from tests.known_bugs.marks import known_bug
from tests.set_up import need


@pytest.fixture
def console(page, cluster):
    page.get_by_label("Token").fill(cluster.token)
    page.keyboard.press("Enter")
    page.get_by_role("heading", name="Erasures", exact=True).wait_for()
    return page


def store(client, tenant, *people):
    client.put_records(tenant, [{"id": f"of {who}", "subjects": [who], "chunks": [{"text": "hi"}]} for who in people])


def fill_in(page, title, **fields):
    page.get_by_role("link", name=title, exact=True).click()
    page.get_by_role("heading", name=title, exact=True).wait_for()
    for label, text in fields.items():
        page.get_by_label(label).fill(text)


def shown(page, once_there):
    page.get_by_text(once_there).first.wait_for()
    return page.get_by_role("main").inner_text()


def follow_a_batch(page, client, tenant):
    """Of two people. Its reference is the tenant's name."""
    store(client, tenant, "ann", "bob")
    fill_in(page, "New erasure", Tenant=tenant, Ids="ann\nbob", Reference=tenant)
    page.get_by_role("button", name="Preview").click()
    page.get_by_role("button", name="Erase 2 targets").click()
    page.get_by_role("link", name="Follow the purge").click()
    page.get_by_text("erasures complete").wait_for()
    client.erase(tenant, "ann", "bob", reference=tenant).wait(120)


def show_a_case_of_one(page, client, tenant):
    store(client, tenant, "ann")
    client.erase(tenant, "ann", reference=tenant).wait(120)
    page.get_by_label("Reference").fill(tenant)
    page.get_by_role("button", name="Filter").click()


def saved_case(page):
    with page.expect_download() as download:
        page.get_by_role("button", name="certificates").click()
    return json.loads(download.value.path().read_text())


@known_bug("console_calls_abandoned_copy_gone")
def test_an_erasure_with_an_abandoned_store_is_not_called_verified_everywhere(console, client, tenant):
    store(client, tenant, "ann")
    client.put_custodian(tenant, [tenant])
    erasures = client.erase(tenant, "ann")
    client.retire_custodian(tenant, abandon=True)
    [erasure] = erasures.wait(120)
    console.evaluate("hash => location.hash = hash", f"#erasure?id={erasure.id}")
    assert "Every copy is verified gone" not in shown(console, "Download certificate")


@known_bug("console_omits_warnings")
def test_the_clusters_page_names_a_custodian_that_holds_up_erasures(console, client):
    """A node warns only after minutes, so its warning is added to the real reply."""
    status = msgspec.to_builtins(client.cluster()) | {"warnings": ["the custodian orders-db holds up erasures"]}
    console.route("**/v1/cluster", lambda route: route.fulfill(json=status))
    fill_in(console, "Cluster")
    assert "orders-db" in shown(console, "Control node")


@known_bug("console_saves_part_of_a_case")
def test_the_case_that_is_saved_after_a_batch_has_every_tenants_certificates(console, client, tenant):
    store(client, other := f"{tenant}-other", "cy")
    client.erase(other, "cy", reference=tenant).wait(120)
    follow_a_batch(console, client, tenant)
    assert len(saved_case(console)["certificates"]) == 3


@known_bug("console_saves_another_case")
def test_the_case_that_is_saved_is_the_one_that_is_shown(console, client, tenant):
    store(client, tenant, "bob")
    client.erase(tenant, "bob", reference=(typed := tenant.upper())).wait(120)
    show_a_case_of_one(console, client, tenant)
    (button := console.get_by_role("button", name="certificates", disabled=False)).wait_for()
    console.get_by_label("Reference").fill(typed)
    assert not button.count() or tenant in button.inner_text() or saved_case(console)["reference"] == typed


@known_bug("console_offers_redaction")
def test_a_new_erasure_offers_no_target_that_always_fails(console):
    fill_in(console, "New erasure")
    assert "Redaction" not in need(console.get_by_label("Target").locator("option").all_inner_texts(), "targets")


@known_bug("find_says_none_for_erased_record")
@pytest.mark.parametrize("fate", ["redacted", "erased with its person"])
def test_find_shows_what_took_a_record_or_says_what_it_does_not_cover(console, client, tenant, fate):
    store(client, tenant, "ann")
    if fate == "redacted":
        redaction = {"id": "of ann", "subjects": ["ann"], "chunks": [{"text": "x"}], "revision": 1, "redact": True}
        client.put_records(tenant, [redaction])
    else:
        client.erase(tenant, "ann").wait(120)
    fill_in(console, "Find", Tenant=tenant, Ids="of ann")
    console.get_by_label("Target").select_option("record")
    console.get_by_role("button", name="Find erasures").click()
    answer = shown(console, "of 1 target")
    assert "1 of 1 target" in answer or "redaction" in answer.lower()


@known_bug("console_reload_drops_filter")
def test_a_reload_keeps_a_batchs_filter_or_says_that_it_is_gone(console, client, tenant):
    follow_a_batch(console, client, tenant)
    console.reload()
    above_the_list = shown(console, "erasures complete").partition("Erasure\tState")[0]
    assert console.get_by_label("Reference").input_value() == tenant or "filter" in above_the_list


@known_bug("console_stops_at_trailing_separator")
def test_a_pasted_list_with_a_separator_after_each_id_is_not_refused_line_by_line(console, client, tenant):
    store(client, tenant, "ann@example.com", "bob@example.com")
    fill_in(console, "New erasure", Tenant=tenant, Ids="ann@example.com;\nbob@example.com;")
    console.get_by_role("button", name="Preview").click()
    answer = shown(console, re.compile("What will be erased|Lines? 1"))
    assert "Line 1" not in answer or "Line 2" in answer


@known_bug("console_escapes_ordinary_ids")
def test_a_persian_id_is_shown_as_it_is_written(console, client, tenant):
    store(client, tenant, person := "\u0639\u0644\u06cc\u200c\u0631\u0636\u0627")
    fill_in(console, "Find", Tenant=tenant, Ids=person)
    console.get_by_role("button", name="Find erasures").click()
    assert person in shown(console, "of 1 target")


@known_bug("console_asks_again_after_404")
def test_a_page_that_gets_404_does_not_ask_again_for_ever(console):
    asked = []
    console.on("request", lambda request: "0" * 32 in request.url and asked.append(request))
    with console.expect_response(lambda response: "0" * 32 in response.url and response.status == 404):
        console.evaluate("hash => location.hash = hash", f"#erasure?id={'0' * 32}")
    with contextlib.suppress(PlaywrightTimeout):
        console.wait_for_event("request", lambda _: len(asked) > 1, timeout=20_000)
    assert len(asked) == 1


@known_bug("console_says_all_1_certificate")
def test_one_saved_certificate_is_not_called_all(console, client, tenant):
    show_a_case_of_one(console, client, tenant)
    saved_case(console)
    assert "all 1 certificate" not in shown(console, "Saved")
