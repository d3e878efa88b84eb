"""Both places are away, so the cluster shows no tenant's data."""

import subprocess
import sys

from tests.cluster.live import once, own_cluster, ticket, within
from tests.set_up import need


def test_the_command_hides_a_person_though_it_gets_no_preview(tmp_path):
    def status():
        return once(nodes, "GET", "/v1/tenants/shop/records/a")[0]

    with own_cluster(tmp_path, 1, shards=1) as (nodes, client):
        client.put_records("shop", [ticket("a", "ada")])
        client.create_snapshot()
        places = [nodes.folder / "snapshots", nodes.folder / "recovery"]
        for place in places:
            place.rename(place.with_suffix(".away"))
        need(within(30, lambda: status() == 503), "the lease to end")
        words = ["erase", "shop", "ada", "--yes", "--allow-unmatched", "--retry=1", "-c", str(nodes.client_toml)]
        assert subprocess.run([sys.executable, "-m", "efface", *words], capture_output=True).returncode == 3
        for place in places:
            place.with_suffix(".away").rename(place)
        assert within(30, lambda: status() != 503) and status() == 404
