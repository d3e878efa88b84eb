from playwright.sync_api import expect

from tests.console.test_console import path, sign_in


def test_the_cluster_page_shows_a_recipe_that_no_worker_takes(page, cluster, api, tenant):
    record = {"id": "r", "subjects": ["ada"], "chunks": [{"text": "text", "vector": [1, 0]}]}
    api.ok("POST", path(tenant, "records"), {"records": [record]})
    artifact = {"id": "a", "kind": "summary", "parents": [{"record": "r"}], "recipe": tenant}
    api.ok("POST", path(tenant, "artifacts"), {"artifacts": [artifact]})
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "audit"})["token"], "Cluster")
    row = page.get_by_role("row").filter(has_text=tenant)
    expect(row.get_by_role("cell").nth(1)).to_have_text("1")
    expect(row).to_contain_text("none")
    api.ok("POST", "/v1/jobs/lease", {"recipes": [tenant]})
    expect(row).to_contain_text("taking them")
    api.ok("POST", path(tenant, "erasures"), {"targets": [{"subject": "ada"}]})
    expect(row).to_have_count(0)
