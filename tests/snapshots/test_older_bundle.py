"""On real nodes: a copy of the bundle from before the snapshots' receipt is put in place."""

from tests.set_up import need
from tests.snapshots.living import contents, copy_of, mount_again, until
from tests.snapshots.test_living_cluster import living


def test_the_last_receipt_completes_no_erasure_while_its_keys_are_back(tmp_path):
    bundle = tmp_path / "old/recovery/bundle"

    def keys():
        return {content for _, content in contents(bundle / "keys")}

    with living(tmp_path / "old", builtin_workers=True) as (_, client):

        def confirm(*tokens):
            client.custodian_receipts("store", [{"token": one, "remaining": 0, "level": "logical"} for one in tokens])

        client.put_custodian("store", ["acme"])
        confirm(until(lambda: client.custodian_work("store").sweep))
        older, before = copy_of(bundle, tmp_path / "older"), keys()
        erasing = client.erase("acme", "a")
        [task] = until(lambda: client.custodian_work("store").tasks)
        need(destroyed := before - keys(), "the snapshots to have destroyed keys")
        bundle.rename(tmp_path / "replaced")
        mount_again(older, bundle)
        confirm(task.token)
        until(lambda: client.erasure(erasing.ids[0]).state == "complete")
        assert not destroyed & keys()
