"""The console shows the outside stores that an erasure waits for, and what their receipts leave out."""

import uuid

from playwright.sync_api import expect

from efface.client import Client
from tests.console.test_console import sign_in
from tests.snapshots.living import until


def test_a_store_is_waited_for_and_then_shown_with_its_level(page, cluster, tenant):
    name = f"db-{uuid.uuid4().hex[:8]}"
    with Client(cluster.client_toml) as client:
        client.put_custodian(name, [tenant])
        [erasure] = client.erase(tenant, "ann", allow_unknown_tenant=True).ids
        sign_in(page, cluster.token, "Erasures")
        page.evaluate("hash => location.hash = hash", f"#erasure?id={erasure}")
        expect(page.get_by_role("row", name=name)).to_contain_text("has yet to sweep its store")
        client.custodian_receipts(name, [{"token": client.custodian_work(name).sweep, "remaining": 0}])
        [task] = until(lambda: client.custodian_work(name).tasks)
        client.custodian_receipts(name, [{"token": task.token, "remaining": 0}])
        expect(page.get_by_role("row", name=f"{name} attested logical")).to_contain_text("write-ahead logs")
        client.retire_custodian(name)
