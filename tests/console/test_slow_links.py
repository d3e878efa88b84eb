"""What a page shows belongs to what it was asked, also when replies come late or not at all."""

import pytest
from playwright.sync_api import expect

from tests.cluster.live import within
from tests.console.test_console import path, sign_in
from tests.console.test_truth import INES, load, preview
from tests.set_up import need

UNAVAILABLE = {"status": 503, "json": {"error": {"code": "unavailable", "message": "no majority"}}}


@pytest.fixture(autouse=True)
def loaded(api, tenant):
    load(api, tenant)


def hold(page, pattern):
    """Returns a function that waits for the next such request, which gets no reply until the test gives one."""
    held = []
    page.route(pattern, lambda route: held.append(route), times=1)

    def wait():
        return need(within(60, lambda: held or page.wait_for_timeout(10), 0), f"a request for {pattern}")[0]

    return wait


def release(page, route, **reply):
    """Returns once the page has had the reply."""
    with page.expect_event("requestfinished", lambda request: request == route.request):
        route.fulfill(**reply) if reply else route.continue_()
    page.evaluate("new Promise((resolve) => setTimeout(() => requestAnimationFrame(resolve)))")


def test_a_lineage_is_never_shown_under_another_id(page, cluster, tenant):
    sign_in(page, cluster.token, "Lineage")
    picture, show = page.get_by_role("heading", name="would reach"), page.get_by_role("button", name="Show lineage")
    page.get_by_label("Tenant").fill(tenant)
    page.get_by_label("Id", exact=True).fill("omar")
    show.click()
    expect(picture).to_be_visible()
    page.get_by_label("Id", exact=True).fill(INES)
    expect(picture).to_have_count(0)
    late = hold(page, "**/lookup/lineage?*")
    show.click()
    route = late()
    page.get_by_label("Id", exact=True).fill("nobody")
    show.click()
    expect(page.get_by_text("Nothing matches")).to_be_visible()
    release(page, route)
    expect(picture).to_have_count(0)


def test_a_second_preview_is_shown_and_the_first_is_not(page, cluster, tenant):
    sign_in(page, cluster.token, "New erasure")
    late = hold(page, "**/lineage?*")
    page.get_by_label("Tenant").fill(tenant)
    page.get_by_label("Ids").fill(INES)
    page.get_by_role("button", name="Preview").click()
    route = late()
    preview(page, tenant, "omar")
    page.get_by_role("button", name="Erase 1 target").click()
    expect(page.get_by_text("Blocked 1 target")).to_be_visible()
    release(page, route)
    expect(page.get_by_text("Blocked 1 target")).to_be_visible()


def test_an_erasure_that_fails_after_its_page_was_left_is_reported(page, cluster, tenant):
    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, "omar")
    late = hold(page, "**/tenants/*/erasures?*")
    page.get_by_role("button", name="Erase 1 target").click()
    route = late()
    page.get_by_role("link", name="Lineage").click()
    expect(page.get_by_role("heading", name="Lineage")).to_be_visible()
    route.fulfill(**UNAVAILABLE)
    expect(page.get_by_text("failed after you left its page")).to_be_visible()


@pytest.mark.parametrize("fate", ["failed", "on its way", "blocked"])
def test_a_reload_keeps_the_word_of_an_erasure_that_was_not_seen_to_arrive(page, cluster, tenant, fate):
    def reload():
        page.reload()
        expect(page.get_by_role("link", name="Lineage")).to_be_visible()
        return page.get_by_text("sent before the reload").count()

    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, "omar")
    late = hold(page, "**/tenants/*/erasures?*")
    page.get_by_role("button", name="Erase 1 target").click()
    route = late()
    page.get_by_role("link", name="Lineage").click()
    expect(page.get_by_role("heading", name="Lineage")).to_be_visible()
    if fate == "failed":
        route.fulfill(**UNAVAILABLE)
        expect(page.get_by_text("failed after you left its page")).to_be_visible()
    elif fate == "blocked":
        release(page, route)
        page.wait_for_function("() => !sessionStorage['efface-unsettled']")
    assert [reload(), reload()] == [fate != "blocked"] * 2
    if fate != "blocked":
        page.get_by_role("button", name="Dismiss").click()
        assert not reload()


def test_a_late_refusal_does_not_call_a_token_revoked_after_signing_out(page, cluster):
    late = hold(page, "**/v1/lookup/erasures")
    sign_in(page, cluster.token)
    route = late()
    page.get_by_role("button", name="Sign out").click()
    release(page, route, status=401, json={"error": {"code": "unauthorized", "message": "no token"}})
    expect(page.get_by_role("alert")).to_have_count(0)


def test_a_reload_with_no_majority_keeps_the_token(page, cluster):
    sign_in(page, cluster.token, "Lineage")
    page.route("**/v1/whoami", lambda route: route.fulfill(**UNAVAILABLE), times=1)
    page.reload()
    expect(page.get_by_role("heading", name="Lineage")).to_be_visible()


def test_the_cluster_page_asks_nothing_that_its_token_may_not(page, api):
    refused = []
    page.on("response", lambda response: response.status == 403 and refused.append(response.url))
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "erase"})["token"], "Cluster")
    expect(page.get_by_role("heading", name="Nodes")).to_be_visible()
    with page.expect_response("**/v1/cluster"):
        pass
    assert not refused


def test_a_pasted_batch_is_counted_and_named_rightly(page, cluster, api, tenant):
    sign_in(page, cluster.token, "New erasure")
    page.get_by_label("Tenant").fill(tenant)
    page.get_by_label("Ids").fill("omar\n\nomar\na@x.org, b@x.org")
    page.get_by_role("button", name="Preview").click()
    expect(page.get_by_text("Line 4 may name several people")).to_be_visible()
    preview(page, tenant, "\n".join([INES, INES.upper(), *(f"typo{n}\u200b" for n in range(230))]))
    expect(page.get_by_role("cell", name="[U+200B]")).to_have_count(230)
    page.get_by_role("checkbox", name="Also block").check()
    page.get_by_role("button", name="Erase 232 targets").click()
    expect(page.get_by_text("Blocked 232 targets")).to_contain_text("there are 231 erasures")
    assert api.ask("GET", path(tenant, "records/T-1"))[0] == 404


@pytest.mark.parametrize("name", ["Erasures", "New erasure", "Requests", "Holds", "Find", "Lineage", "Cluster"])
def test_no_page_overflows_a_phone(page, cluster, name):
    page.set_viewport_size({"width": 320, "height": 640})
    sign_in(page, cluster.token, name)
    expect(page.locator("main .card").first).to_be_visible()
    assert page.evaluate("document.documentElement.scrollWidth") <= 320
