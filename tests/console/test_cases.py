"""A case is saved whole and by its name, and a reload does not quietly widen what is counted."""

import json
import uuid

import pytest
from playwright.sync_api import expect

from tests.console.test_console import sign_in
from tests.console.test_officer import erase
from tests.console.test_truth import INES, load, preview


@pytest.fixture
def case(api, tenant):
    """A reference that has one erasure, in another tenant."""
    reference = f"CASE-{uuid.uuid4().hex[:6]}"
    for each in tenant, f"other {tenant}":
        load(api, each)
    api.wait_complete(*erase(api, f"other {tenant}", ["omar"], reference))
    return reference


def follow_a_batch(page, token, tenant, case):
    sign_in(page, token, "New erasure")
    preview(page, tenant, f"{INES}\nomar", case)
    page.get_by_role("button", name="Erase 2 targets").click()
    page.get_by_role("link", name="Follow the purge").click()
    expect(page.get_by_text("2 of 2 erasures complete")).to_be_visible()


def show(page, case):
    page.get_by_label("Reference").fill(case)
    page.get_by_role("button", name="Filter").click()


def saved(page, button):
    with page.expect_download() as download:
        page.get_by_role("button", name=button).click()
    return len(json.loads(download.value.path().read_text())["certificates"])


def test_the_case_of_a_batch_is_saved_with_every_tenants_certificates(page, cluster, tenant, case):
    follow_a_batch(page, cluster.token, tenant, case)
    assert saved(page, "certificates") == 3
    expect(page.get_by_text(f"Saved all 3 certificates of the case {case} in every tenant")).to_be_visible()
    assert saved(page, "only this tenant's") == 2
    expect(page.get_by_text(f"Saved all 2 certificates of the case {case} in the tenant {tenant}")).to_be_visible()


def test_the_download_names_its_case_and_the_tenant_that_the_token_is_confined_to(page, api, tenant, case):
    api.wait_complete(*erase(api, tenant, ["omar"], case))
    sign_in(page, api.ok("POST", "/v1/tokens", {"role": "audit", "tenant": tenant})["token"])
    show(page, case)
    page.get_by_label("Reference").fill("typed but not applied")
    assert saved(page, f"certificates of {case}") == 1
    expect(page.get_by_text(f"Saved the one certificate of the case {case} in the tenant {tenant}")).to_be_visible()


def test_a_reload_keeps_the_batch_that_is_followed_until_the_user_signs_out(page, cluster, tenant, case):
    follow_a_batch(page, cluster.token, tenant, case)
    page.reload()
    assert page.get_by_label("Reference").input_value() == case
    expect(page.get_by_text("2 of 2 erasures complete")).to_be_visible()
    page.get_by_role("button", name="Sign out").click()
    assert page.evaluate("sessionStorage.length") == 0


def test_a_typed_filter_is_not_stored_and_a_reload_says_that_it_is_gone(page, cluster):
    sign_in(page, cluster.token)
    show(page, INES)
    assert INES not in page.evaluate("JSON.stringify(sessionStorage)")
    page.reload()
    expect(page.get_by_text("The reload cleared your filter")).to_be_visible()
    show(page, "no such case")
    expect(page.get_by_text("0 of 0 erasures complete")).to_be_visible()
    expect(page.get_by_text("The reload cleared your filter")).to_have_count(0)
