"""What the console makes of the reply to an erasure."""

from playwright.sync_api import expect

from efface.client import Record
from efface.engine.bystanders import MOST_LISTED
from tests.console.test_console import sign_in
from tests.console.test_truth import preview
from tests.known_bugs.marks import known_bug


@known_bug("console_says_nothing_found")
def test_the_console_does_not_say_that_nothing_was_found_where_nobody_can_tell(page, cluster, client, tenant):
    mailings = range(MOST_LISTED // 999 + 1)
    client.put_records(tenant, [Record(f"m{m}", ["ada", *(f"p{m}_{at}" for at in range(999))]) for m in mailings])
    client.put_records(tenant, [Record("other", ["cy"])])
    client.erase(tenant, "ada").wait()
    sign_in(page, cluster.token, "New erasure")
    preview(page, tenant, "cy\np0_1")
    page.get_by_role("checkbox", name="Also block").check()
    page.get_by_role("button", name="Erase 2 targets").click()
    expect(page.get_by_text("Blocked 2 targets")).to_be_visible()
    assert page.get_by_text("Nothing was found").count() == 0
