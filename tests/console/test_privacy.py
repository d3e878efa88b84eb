"""The console says what other people lose, and leaves nothing of one officer's work to a URL or the next user."""

from playwright.sync_api import expect

from tests.console.test_console import activate, path, sign_in, tab_to, total
from tests.console.test_slow_links import UNAVAILABLE, hold, release
from tests.console.test_truth import INES, preview


def load(api, tenant):
    """Ines has 30 records, 3 of them shared. Of three summaries one is rebuilt, and one is lost to Omar too."""
    people = {f"T-{n:02}": [INES, *([f"other{n}"] if n % 10 == 9 else [])] for n in range(30)} | {"his": ["omar"]}
    api.ok("POST", path(tenant, "records"), {"records": [{"id": id, "subjects": who} for id, who in people.items()]})
    both = {"kind": "note", "text": "hi", "parents": [{"record": "T-00"}, {"record": "his"}]}
    hers = both | {"id": "hers", "recipe": tenant, "parents": [{"record": "T-00"}]}
    artifacts = [both | {"id": "digest", "recipe": tenant}, both | {"id": "posted"}, hers]
    api.ok("POST", path(tenant, "artifacts"), {"artifacts": artifacts})


def listed(page, title):
    return page.get_by_role("group", name=title).get_by_role("listitem")


def test_a_lineage_marks_and_pages_what_other_people_lose(page, cluster, api, tenant):
    load(api, tenant)
    sign_in(page, cluster.token, "Lineage")
    for label, text in ("Tenant", tenant), ("Id", f"{INES}\n"):
        tab_to(page, page.get_by_label(label))
        page.keyboard.type(text)
    expect(page.get_by_text("3 of 30 records are shared and go whole. 3 other people lose them too.")).to_be_visible()
    fates = ["postedlost, also to others", "herslost for good", "digestrebuilt"]
    expect(listed(page, "Summaries")).to_have_text(fates)
    seen = listed(page, "Records").all_text_contents()
    assert seen[:4] == ["T-09shared", "T-19shared", "T-29shared", "T-00"]
    tab_to(page, page.get_by_role("button", name="Next"))
    for place in "11 to 20 of 30", "21 to 30 of 30":
        page.keyboard.press("Enter")
        expect(page.get_by_text(place)).to_be_visible()
        seen += listed(page, "Records").all_text_contents()
    assert len(set(seen)) == 30


def test_a_preview_names_the_shared_records_and_the_lost_summaries(page, cluster, api, tenant):
    load(api, tenant)
    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, "omar")
    expect(page.get_by_text("1 of 2 summaries is lost for good. Other people lose 1 summary")).to_be_visible()
    expect(listed(page, "Lost summaries")).to_have_text(["postedlost, also to others"])
    preview(page, tenant, INES)
    expect(listed(page, "Shared records")).to_have_text(["T-09shared", "T-19shared", "T-29shared"])


def test_nothing_typed_into_the_filter_reaches_a_url(page, cluster):
    urls = []
    page.on("request", lambda request: urls.append(request.url))
    page.on("framenavigated", lambda frame: urls.append(frame.url))
    sign_in(page, cluster.token, "Erasures")
    for label in "Reference", "Tenant":
        page.get_by_label(label).fill(INES)
        with page.expect_response(lambda response: INES in f"{response.request.post_data} {response.url}"):
            page.keyboard.press("Enter")
        expect(page.get_by_text("No erasure matches")).to_be_visible()
        page.get_by_label(label).fill("")
    assert not [url for url in [*urls, page.url] if "ines" in url]


def test_a_refused_erasure_leaves_no_notice_to_the_next_user(page, api, tenant):
    load(api, tenant)
    issued = api.ok("POST", "/v1/tokens", {"role": "erase"})
    sign_in(page, issued["token"], "New erasure")
    preview(page, tenant, "omar")
    late = hold(page, "**/tenants/*/erasures?*")
    activate(page, "button", "Erase 1 target")
    route = late()
    api.ok("DELETE", f"/v1/tokens/{issued['id']}")
    release(page, route)
    expect(page.get_by_role("alert")).to_have_text(
        ["Your last erasure was refused, and erased nothing.", "That token is unknown or has been revoked."]
    )
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "erase", "tenant": "another"})["token"], "New erasure")
    assert "failed" not in (text := page.locator("body").inner_text()) and tenant not in text
    assert total(api, tenant) == 0


def test_a_late_report_ends_with_its_sign_in(page, cluster, api, tenant):
    load(api, tenant)
    sign_in(page, cluster.token)
    routes = []
    page.route("**/tenants/*/erasures?*", lambda route: routes.append(route))
    for sent in range(2):
        page.get_by_role("link", name="New erasure").click()
        preview(page, tenant, "omar")
        page.get_by_role("button", name="Erase 1 target").click()
        while len(routes) == sent:
            page.wait_for_timeout(10)
        page.get_by_role("link", name="Lineage").click()
        expect(page.get_by_role("heading", name="Lineage")).to_be_visible()
    release(page, routes[0], **UNAVAILABLE)
    expect(page.get_by_text("failed after you left its page")).to_be_visible()
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_role("alert")).to_have_count(0)
    sign_in(page, cluster.token, "Lineage")
    release(page, routes[1], **UNAVAILABLE)
    expect(page.get_by_text("failed after you left its page")).to_have_count(0)
