"""A redaction is listed with the erasures, and nobody can take it for the erasure of its record."""

from playwright.sync_api import expect

from tests.console.test_console import path, sign_in


def test_a_redaction_is_named_in_the_list_on_its_page_and_in_its_report(page, api, tenant):
    for revision in 1, 2:
        record = {"id": "t1", "subjects": ["ann"], "chunks": [{"text": "a"}], "revision": revision}
        written = api.ok("POST", path(tenant, "records"), {"records": [record | {"redact": revision == 2}]})
    api.wait_complete(erasure := written["results"][0]["erasure"])
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "audit", "tenant": tenant})["token"])
    expect(page.get_by_role("row").filter(has_text=erasure[:12])).to_contain_text("Redaction")
    page.get_by_role("link", name=erasure[:12]).click()
    expect(page.locator("dl")).to_contain_text("earlier versions")
    with page.expect_download() as download:
        page.get_by_role("button", name="Download report").click()
    assert "All earlier versions of one record" in download.value.path().read_text()


def test_find_says_that_it_covers_neither_redactions_nor_records_that_went_with_a_person(page, api, tenant):
    records = [{"id": id, "subjects": [who], "revision": 1} for id, who in (("t1", "ann"), ("t2", "bob"))]
    for some in records, [records[0] | {"revision": 2, "redact": True}]:
        api.ok("POST", path(tenant, "records"), {"records": some})
    api.ok("POST", path(tenant, "erasures"), {"targets": [{"subject": "bob"}]})
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "audit", "tenant": tenant})["token"], "Find")
    page.get_by_label("Target").select_option("record")
    page.get_by_label("Ids").fill("t1\nt2")
    page.get_by_role("button", name="Find erasures").click()
    expect(page.get_by_text("none by this id")).to_have_count(2)
    expect(page.get_by_text("went with its person")).to_contain_text("A redaction is listed under Erasures")
