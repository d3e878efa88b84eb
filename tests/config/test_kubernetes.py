import base64
import json

import pytest
from click.testing import CliRunner

from efface.base.config import kubernetes, layout, restore_log
from efface.base.config.secrets_file import SecretsFile
from efface.base.config.settings import ConfigError, load
from efface.cli.main import main

GOOD = ["--kubernetes", "support", "--set", "stores=4", "--set", "snapshot_dir=s3://backups/snapshots"]
GOOD += ["--set", "bundle_path=s3://backups/bundle"]


def init(root, *arguments):
    return CliRunner().invoke(main, ["init", str(root), *arguments], catch_exceptions=False)


def written(root, name):
    return json.loads((root / "kubernetes" / name).read_text())


def test_each_secret_is_its_own_nodes_folder_and_no_more(tmp_path):
    root = tmp_path / "cluster"
    assert init(root, *GOOD, "--nodes", "4", "--zone", "a", "--zone", "b").exit_code == 0
    values = written(root, "values.json")
    assert [(node["name"][-2:], node["zone"]) for node in values["nodes"]] == [
        *zip(["n1", "n2", "n3", "n4"], "abab", strict=True)
    ]
    assert (values["namespace"], values["tls"], values["needsSharedClaim"]) == ("support", True, False)
    assert (root / "kubernetes/secrets.json").stat().st_mode & 0o077 == 0
    for secret, config in zip(written(root, "secrets.json")["items"], layout.load_nodes(root), strict=True):
        assert secret["data"].keys() == {"node.toml", "secrets.toml", "ca.pem", "node.pem", "node.key"}
        (mounted := tmp_path / secret["metadata"]["name"]).mkdir()
        for name, content in secret["data"].items():
            (mounted / name).write_bytes(base64.b64decode(content))
        assert load(mounted).node_signing_key == config.node_signing_key
        assert (load(mounted).settings.workers, load(mounted).listening_host) == (2, "0.0.0.0")


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["--kubernetes", "support"], "needs --set for stores, snapshot_dir, bundle_path"),
        ([*GOOD, "--set", "bundle_path=/mnt/bundle"], "must lie under it"),
        ([*GOOD, "--set", "bundle_path=/srv/efface/../../var/lib/efface/bundle"], "must lie under it"),
        ([*GOOD, "--set", "bundle_mirrors=/var/lib/efface/mirror"], "bundle_mirrors must lie under it"),
        (["--kubernetes", "Support.eu", *GOOD[2:]], "is no namespace"),
        ([*GOOD, "--nodes", "1"], "--nodes"),
        ([*GOOD, "--node", "127.0.0.1:7700"], "either"),
        ([], "either"),
        (["--node", "127.0.0.1:7700", "--zone", "a"], "go with --kubernetes"),
    ],
)
def test_bad_input_is_named_and_nothing_is_written(tmp_path, arguments, cause):
    result = init(tmp_path / "cluster", *arguments)
    assert result.exit_code == 2 and cause in result.output
    assert not (tmp_path / "cluster").exists()


def test_a_leaving_node_keeps_its_pod_until_its_key_is_destroyed(tmp_path):
    init(tmp_path, *GOOD, "--nodes", "4")
    layout.mark_removed(tmp_path, {"n1": True})
    kubernetes.write_manifests(tmp_path)
    assert len(written(tmp_path, "values.json")["nodes"]) == 4
    SecretsFile(tmp_path / "n1").destroy_keys()
    kubernetes.write_manifests(tmp_path)
    names = [secret["metadata"]["name"] for secret in written(tmp_path, "secrets.json")["items"]]
    assert names == [node["name"] for node in written(tmp_path, "values.json")["nodes"]]
    assert names == ["efface-n2", "efface-n3", "efface-n4"]


def test_renewed_certificates_reach_the_secrets(tmp_path):
    init(tmp_path, *GOOD)
    assert "kubectl apply" in CliRunner().invoke(main, ["cluster", "rotate-certs", str(tmp_path)]).output
    shown = written(tmp_path, "secrets.json")["items"][0]["data"]["node.pem"]
    assert base64.b64decode(shown) == (tmp_path / "n1/node.pem").read_bytes()


def test_a_folder_that_no_secret_can_hold_is_refused(tmp_path):
    init(tmp_path, *GOOD)
    (tmp_path / "n2/notes.txt").write_bytes(bytes(kubernetes.SECRET_BYTES))
    with pytest.raises(ConfigError, match="n2 are over the 1 MiB"):
        kubernetes.write_manifests(tmp_path)


def test_a_restored_node_waits_until_all_of_a_log_that_no_secret_can_hold_is_copied(tmp_path, monkeypatch):
    init(tmp_path, *GOOD)
    (tmp_path / "n1/restore.log").write_bytes(log := bytes(3 * kubernetes.SECRET_BYTES))
    printed = CliRunner().invoke(main, ["cluster", "write-manifests", str(tmp_path), "--offline"]).output
    assert f"kubectl cp -n support {tmp_path}/n1/restore.log efface-n1-0:/var/lib/efface/restore.log" in printed
    (mounted := tmp_path / "mounted").mkdir()
    for name, content in written(tmp_path, "secrets.json")["items"][0]["data"].items():
        (mounted / name).write_bytes(base64.b64decode(content))
    (volume := tmp_path / "volume").mkdir()
    config, told, copies = load(mounted, volume / "data"), [], [log, log[:-1], b""]
    monkeypatch.setattr(restore_log.time, "sleep", lambda _: (volume / "restore.log").write_bytes(copies.pop()))
    restore_log.await_copy(config, told.append)
    assert restore_log.find(config).read_bytes() == log
    assert len(told) == 2 and "No such file" in told[0] and "incomplete" in told[1]


def test_a_restore_from_places_that_no_pod_sees_is_refused_before_it_claims_them(tmp_path):
    init(tmp_path, *GOOD)
    places = ["--snapshots", "/srv/efface/snapshots", "--bundle", str(tmp_path / "bundle")]
    arguments = [str(tmp_path / "new"), *GOOD[:4], *places, "--key", str(tmp_path / "recovery.key")]
    result = CliRunner().invoke(main, ["restore", *arguments])
    assert result.exit_code and "bundle_path must lie under it" in result.output
