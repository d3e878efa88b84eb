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
