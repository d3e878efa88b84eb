"""Both places are away, so the cluster shows no tenant's data."""

import subprocess
import sys

from efface.api import limits
from tests.cluster.live import once, own_cluster, ticket, within
from tests.set_up import need
from tests.snapshots.living import mount_again


def test_the_command_hides_whom_it_was_told_to_though_it_gets_no_preview(tmp_path):
    def status(record="a"):
        return once(nodes, "GET", f"/v1/tenants/shop/records/{record}")[0]

    def erase(*words):
        words = ["erase", "shop", *words, "--yes", "--allow-unmatched", "--retry=1", "-c", str(nodes.client_toml)]
        done = subprocess.run([sys.executable, "-m", "efface", *words], capture_output=True, text=True)
        assert done.returncode == 3, done.stderr
        return done.stderr

    people = tmp_path / "people.csv"
    people.write_text("\n".join(["subject", "ada", *(f"p{at}" for at in range(limits.TARGETS)), "zoe"]))
    with own_cluster(tmp_path, 1, shards=1, bundle_lease_s=10) as (nodes, client):
        client.put_records("shop", [ticket("a", "ada"), ticket("z", "zoe"), ticket("e", "eve"), ticket("E", "Eve")])
        client.create_snapshot()
        places = [nodes.folder / "snapshots", nodes.folder / "recovery"]
        for place in places:
            place.rename(place.with_suffix(".away"))
        need(within(30, lambda: status() == 503), "the lease to end")
        assert "nothing was erased" in erase("Eve")  # a preview would have stopped it, for `eve`
        erase("--list", str(people), "--ignore-near")
        for place in places:
            mount_again(place.with_suffix(".away"), place)
        assert within(30, lambda: status() != 503)
        assert [status(record) for record in "azeE"] == [404, 404, 200, 200]
