"""A restore of a cluster that has stored settings which only an earlier release accepted."""

import re

from efface import Client
from efface.node.local import LocalCluster
from tests.snapshots.living import QUICK, ticket
from tests.snapshots.test_restore import restored

STORED = {"evict_after_s": 86400.0, "spread_at_chunks": 2**63, "index_memory_mb": 1 << 25}


def test_a_cluster_with_settings_outside_the_bounds_opens_and_is_restored_with_the_nearest(tmp_path):
    cluster = LocalCluster(old := tmp_path / "old", 1, **QUICK)
    file = cluster.configs[0].folder / "node.toml"
    for name, value in STORED.items():
        text, count = re.subn(f"(?m)^{name} = .*", f"{name} = {value}", file.read_text())
        assert count == 1
        file.write_text(text)
    with cluster, Client(cluster.client_toml) as client:
        client.put_records("shop", [ticket("ann", "ann")])
        client.create_snapshot()
    places = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    with restored(tmp_path / "new", *places) as group, Client(group.client_toml) as client:
        assert client.settings().items() >= {"evict_after_s": 43200, "spread_at_chunks": 2**63 - 1}.items()
        assert client.get_record("shop", "id-ann-end")
