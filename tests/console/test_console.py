"""A privacy officer's work, in a real browser against a real cluster."""

import json
import signal
import subprocess
import sys
import time
from urllib.parse import quote, urlencode

from playwright.sync_api import expect

ADA = "<b>ada</b>@example.com"


def path(tenant, rest):
    return f"/v1/tenants/{quote(tenant, safe='')}/{rest}"


def load(api, tenant):
    """Ada has two records, one shared with Bob, under one summary."""
    people = {"<i>r1</i>": [ADA], "r2": [ADA, "bob"], "r3": ["bob"]}
    records = [{"id": id, "subjects": subjects, "chunks": [{"text": "hi"}] * 2} for id, subjects in people.items()]
    api.ok("POST", path(tenant, "records"), {"records": records})
    summary = {"id": "digest", "kind": "summary", "text": "hi", "parents": [{"record": id} for id in people]}
    api.ok("POST", path(tenant, "artifacts"), {"artifacts": [summary]})
    while not api.ok("GET", path(tenant, "lineage?subject=bob"))["artifacts"]:
        time.sleep(0.1)


def total(api, tenant):
    return api.ok("GET", f"/v1/erasures?{urlencode({'tenant': tenant})}")["total"]


def sign_in(page, token, then=None):
    expect(page.get_by_label("Token")).to_be_focused()
    page.keyboard.type(f"{token}\n")
    if then:
        page.get_by_role("link", name=then).click()
        expect(page.get_by_role("heading", name=then, exact=True)).to_be_focused()


def tab_to(page, control):
    expect(control).to_be_visible()
    for _ in range(40):
        page.keyboard.press("Tab")
        if control.and_(page.locator(":focus")).count():
            return
    raise AssertionError(f"the Tab key does not reach {control}")


def activate(page, role, name):
    tab_to(page, page.get_by_role(role, name=name))
    page.keyboard.press("Enter")


def test_from_request_to_certificate_with_the_keyboard_alone(page, cluster, api, tenant, tmp_path):
    load(api, tenant)
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "erase", "tenant": tenant})["token"])
    activate(page, "link", "New erasure")
    tab_to(page, page.get_by_label("Ids"))
    page.keyboard.type(f"{ADA}\n\n")
    tab_to(page, page.get_by_label("Reference"))
    page.keyboard.type("<u>case</u> 7\n")
    expect(page.get_by_role("cell")).to_have_text([ADA, "2", "4", "1", "1", "1 shared1 summary lost"])
    expect(page.get_by_text("Other people share")).to_be_visible()
    assert total(api, tenant) == 0

    activate(page, "button", "Erase 1 target")
    activate(page, "link", "Follow the purge")
    assert [api.ask("GET", path(tenant, f"records/{id}"))[0] for id in ("r2", "r3")] == [404, 200]
    expect(page.locator(".timeline [aria-current] strong")).to_have_text("complete")
    expect(page.locator("dd .name")).to_have_text([tenant, "<u>case</u> 7"])
    for what in ("certificate", "report"):
        with page.expect_download() as download:
            activate(page, "button", f"Download {what}")
        download.value.save_as(tmp_path / what)
    assert json.loads((tmp_path / "certificate").read_text())["erasure"] in (tmp_path / "report").read_text()
    key = cluster.client_toml.parent / "cluster.pub"
    subprocess.run([sys.executable, "-m", "efface", "verify", tmp_path / "certificate", "--key", key], check=True)


def test_a_miss_needs_a_tick_and_an_edit_withdraws_the_preview(page, cluster, api, tenant):
    load(api, tenant)
    sign_in(page, cluster.token, "New erasure")
    page.get_by_label("Tenant").fill(tenant)
    page.get_by_label("Ids").fill("bob ")
    page.get_by_role("button", name="Preview").click()
    expect(page.get_by_text("Nothing matches 1 target")).to_be_visible()
    expect(page.get_by_text("note its spaces")).to_be_visible()
    page.get_by_role("button", name="Erase 1 target").click()
    page.get_by_role("checkbox", name="other people").check()
    page.get_by_role("button", name="Erase 1 target").click()
    expect(page.get_by_role("checkbox", name="Also block")).to_be_focused()
    page.get_by_label("Ids", exact=True).fill("bob")
    expect(page.get_by_role("button", name="Erase 1 target")).to_have_count(0)
    assert total(api, tenant) == 0


def test_a_whole_tenant_needs_its_name_typed(page, cluster, api, tenant):
    load(api, tenant)
    sign_in(page, cluster.token, "New erasure")
    page.get_by_label("Tenant").fill(tenant)
    page.get_by_label("Target").select_option(label="Whole tenant")
    page.get_by_role("button", name="Preview").click()
    page.get_by_label("type its name").fill("yes")
    page.keyboard.press("Enter")
    expect(page.get_by_text("Nothing was erased")).to_be_visible()
    assert total(api, tenant) == 0
    page.get_by_label("type its name").fill(tenant)
    page.keyboard.press("Enter")
    expect(page.get_by_text("Blocked 1 target")).to_be_visible()
    assert api.ask("GET", path(tenant, "records/r3"))[0] == 404


def test_the_lineage_picture(page, cluster, api, tenant):
    load(api, tenant)
    sign_in(page, cluster.token, "Lineage")
    page.get_by_label("Tenant").fill(tenant)
    page.get_by_label("Id").fill(ADA)
    page.keyboard.press("Enter")
    picture = page.get_by_role("img", name="2 records, 4 chunks, 1 summary, 9 stored copies")
    expect(picture).to_be_visible()
    assert page.locator("main .name").all_text_contents() == [ADA, "r2", "<i>r1</i>", "digest"]
    assert "ada" not in page.url
    page.get_by_label("Id").fill("nobody")
    page.keyboard.press("Enter")
    expect(page.get_by_text("Nothing matches")).to_be_visible()


def test_a_burst_is_filtered_paged_and_followed(page, cluster, api, tenant):
    for reference, size in (("burst", 30), ("other", 2)):
        targets = [{"subject": f"{reference}{n}"} for n in range(size)]
        api.ok("POST", path(tenant, "erasures"), {"targets": targets, "reference": reference})
    sign_in(page, cluster.token)
    page.get_by_label("Tenant").fill(tenant)
    page.get_by_label("Reference").fill("burst")
    page.keyboard.press("Enter")
    expect(page.get_by_text("30 of 30 erasures complete")).to_be_visible()
    links = page.locator("td a")
    expect(links).to_have_count(25)
    first = links.all_text_contents()
    page.get_by_role("button", name="Older").press("Enter")
    expect(links).to_have_count(5)
    expect(page.get_by_role("button", name="Older")).to_be_focused()
    assert len({*first, *links.all_text_contents()}) == 30
    page.get_by_label("State").select_option("blocked")
    page.get_by_role("button", name="Filter").click()
    expect(page.get_by_text("No erasure matches")).to_be_visible()


def test_a_token_shows_only_its_pages_and_only_while_it_is_valid(page, api):
    sign_in(page, "wrong")
    expect(page.get_by_role("alert")).to_contain_text("unknown or has been revoked")
    issued = api.ok("POST", "/v1/tokens", {"role": "audit"})
    sign_in(page, issued["token"], "Erasures")
    page.reload()
    expect(page.locator("nav a")).to_have_text(["Erasures", "Requests", "Holds", "Find", "Lineage", "Cluster"])
    assert page.context.storage_state() == {"cookies": [], "origins": []}
    api.ok("DELETE", f"/v1/tokens/{issued['id']}")
    expect(page.get_by_role("heading", name="Sign in")).to_be_visible()


def test_a_frozen_node_shows_in_health_and_in_what_an_erasure_waits_for(page, cluster, api, tenant):
    load(api, tenant)
    sign_in(page, cluster.token, "Cluster")
    expect(page.get_by_text("Healthy: 4 shards")).to_be_visible()
    cluster.signal(2, signal.SIGSTOP)
    try:
        expect(page.get_by_text("Not healthy")).to_be_visible()
        (erasure,) = api.ok("POST", path(tenant, "erasures"), {"targets": [{"subject": ADA}]})["erasures"]
        page.goto(f"{cluster.urls[0]}/console#erasure?id={erasure['id']}")
        expect(page.get_by_role("columnheader", name="Holder")).to_be_visible()
        expect(page.get_by_role("cell", name="n3", exact=True)).to_be_visible()
        page.get_by_role("button", name="Sign out").click()
        sign_in(page, api.ok("POST", "/v1/tokens", {"role": "erase", "tenant": tenant})["token"])
        expect(page.get_by_text("The cluster has a problem")).to_be_visible()
    finally:
        cluster.signal(2, signal.SIGCONT)
        cluster.wait_healthy()
    expect(page.get_by_role("button", name="Download certificate")).to_be_visible()
