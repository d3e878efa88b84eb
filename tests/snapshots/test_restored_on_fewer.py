"""The auditors' cluster.pub outlives a restore on fewer nodes."""

from efface import Client
from efface.node.local import LocalCluster
from tests.cluster.test_identity import certify, verified
from tests.snapshots.living import QUICK
from tests.snapshots.test_restore import efface, restored


def test_certificates_of_one_restored_node_verify_under_the_file_that_three_had_written(tmp_path):
    old = tmp_path / "old"
    with LocalCluster(old, **QUICK) as cluster, Client(cluster.client_toml) as client:
        first = certify(client, "first")
        client.create_snapshot()
        assert efface("cluster", "rotate-keys", old).exit_code == 0
    sources = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    with restored(tmp_path / "new", *sources, size=1) as group, Client(group.client_toml) as client:
        for certificate in client.certificate(first["erasure"]), certify(client, "second"):
            for folder in old, tmp_path / "new":
                assert verified(tmp_path, certificate, folder / "cluster.pub").exit_code == 0
