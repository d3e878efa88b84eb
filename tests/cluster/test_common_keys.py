"""On real nodes: no folder keeps the audit key or the certificate secret, and the operator can always get them back."""

import base64
import json
import shutil

import pytest

from efface import Client
from efface.base.config.settings import load
from efface.cluster.keys.keeper import FOLDER
from efface.node.local import LocalCluster, NodeGroup
from tests.cluster.test_membership import SMALL
from tests.cluster.traffic import record, wait_for
from tests.snapshots.living import contents
from tests.snapshots.test_restore import efface


def run(*arguments):
    result = efface(*arguments)
    assert result.exit_code == 0, result.output
    return result.output


def files_with(nodes, *keys):
    forms = [form for key in keys for form in (key, key.hex().encode(), base64.b64encode(key))]
    return [path for config in nodes.configs for path, data in contents(config.folder) if any(map(data.count, forms))]


def await_overwrite(nodes):
    def is_done():
        return not any((now := load(config.folder)).audit_key or now.certificate_secret for config in nodes.configs)

    wait_for(is_done, "the keys to leave the folders")


def start(nodes):
    for node in range(len(nodes.configs)):
        nodes.start(node)


def check_certificate(root, client, subject):
    (erasure,) = client.erase("a", subject).wait(90)
    certificate = client.certificate(erasure.id)
    assert certificate["records"] == 1
    (file := root / "certificate.json").write_text(json.dumps(certificate))
    keys = "--key", root / "cluster.pub", "--audit-key", root / "audit.key"
    run("verify", file, *keys, "--tenant", "a", "--subject", subject)


def test_lost_shares_of_both_keys_come_back_from_the_recovery_key(tmp_path):
    with LocalCluster(tmp_path, shards=1, **SMALL) as nodes, Client(nodes.client_toml) as client:
        client.put_records("a", [record(1)])
        await_overwrite(nodes)
        assert "lack no key" in run("cluster", "unlock", tmp_path)
        nodes.stop()
        assert not files_with(nodes, nodes.configs[0].audit_key, nodes.configs[0].certificate_secret)
        for path in tmp_path.glob(f"n*/data/{FOLDER}/*"):
            if b"common/" in path.read_bytes():
                path.unlink()
        start(nodes)
        assert "has opened" in run("cluster", "unlock", tmp_path)
        check_certificate(tmp_path, client, "u1")


def test_the_folder_of_an_added_node_never_has_either_key(tmp_path):
    """One that is never started would otherwise let every dead node's folder sign."""
    with LocalCluster(tmp_path, shards=1, **SMALL) as nodes:
        run("cluster", "add", tmp_path, nodes.reserve())
        added = load(tmp_path / "n4")
        assert added.admissions["n4"].certificate_key and not added.certificate_secret and not added.audit_key


@pytest.mark.parametrize("source", ["a snapshot", "folders alone"])
def test_a_restore_gets_the_keys_that_no_node_has_written_down(tmp_path, source):
    root, places = tmp_path / "old", ["--snapshots", tmp_path / "old/snapshots", "--bundle"]
    with LocalCluster(root, shards=1, **SMALL) as old, Client(old.client_toml) as client:
        await_overwrite(old)
        old.stop()
        start(old)
        client.put_records("a", [record(1), record(2)])
        client.erase("a", "u2").wait(90)
        if source == "a snapshot":
            assert client.create_snapshot().state == "ready"
        old.stop()
        inputs = [root / "recovery/bundle"]
        if source == "folders alone":
            shutil.rmtree(root / "recovery")
            inputs += ["--without=bundle", "--trust-backup", *(f"--folder={old.data(node)}" for node in range(3))]
        founders = ["--set=workers=1", "--set=stores=1", *(f"--node={old.reserve()}" for _ in range(3))]
        run("restore", tmp_path / "new", "--key", root / "recovery.key", *places, *inputs, *founders)
        assert (tmp_path / "new/audit.key").read_text() == (root / "audit.key").read_text()
        new = NodeGroup(tmp_path / "new")
        try:
            start(new)
            new.wait_ready()
            with Client(new.client_toml) as restored:
                assert [result.status for result in restored.put_records("a", [record(2)])] == ["erased"]
                check_certificate(new.folder, restored, "u1")
            await_overwrite(new)
        finally:
            new.stop()
