"""What a restore leaves of the order of writes, and of the rebuilds that an edit calls for."""

import json
import urllib.request

from efface import Client
from efface.node.local import LocalCluster
from tests.snapshots.living import QUICK, summary, ticket, until
from tests.snapshots.test_restore import restored


def post(nodes, text, seen):
    body = json.dumps({"records": [ticket("a", "ann", text=text)], "seen": seen}).encode()
    headers = {"Authorization": f"Bearer {nodes.token}"}
    request = urllib.request.Request(f"{nodes.urls[0]}/v1/tenants/acme/records", body, headers)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as reply:
        return json.load(reply)


def test_a_try_for_the_lost_cluster_lands_over_no_later_write_and_an_edit_is_still_followed(tmp_path):
    old = tmp_path / "old"
    with LocalCluster(old, nodes=1, refresh_after_s=10**9, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket("a", "ann", text="first"), ticket("b", "ben", text="card")])
        client.put_artifacts("acme", [summary("s", "b")])
        until(lambda: client.get_artifact("acme", "s"))
        client.put_records("acme", [ticket("b", "ben", text="edited")])
        client.create_snapshot()
        for number in range(20):  # lost with the cluster, though its callers have seen their seqnos
            client.put_records("acme", [ticket("a", "ann", text=f"lost {number}")])
        seen = post(cluster, "refused", "")["seen"]
        assert client.get_artifact("acme", "s").text == "card"
    sources = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    with restored(tmp_path / "new", *sources) as group, Client(group.client_toml) as client:
        client.put_records("acme", [ticket("a", "ann", text="first")])
        assert post(group, "held", seen)["results"][0]["status"] == "unavailable"
        assert client.get_record("acme", "id-a-end").chunks[0].text == "first"
        until(lambda: (found := client.get_artifact("acme", "s")) and found.text == "edited")
