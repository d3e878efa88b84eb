"""One command takes a cluster of an earlier release to keys of its own, while it runs."""

import pytest

from efface import Client
from efface.base.config import layout
from efface.cli import keys
from tests.cluster.test_common_keys import await_overwrite, files_with
from tests.cluster.test_identity import verified
from tests.cluster.test_operators_folder import made_up as made_up_by
from tests.proof.issuer import Issuer
from tests.snapshots.living import erase, until
from tests.snapshots.test_restore import efface
from tests.upgrade import sample
from tests.upgrade.test_releases import EARLY_RELEASES, await_own_rotation


def made_up_with(config):
    """A certificate for an erasure that never was, from what every node's folder held."""
    issuer = Issuer(config.cluster_signing_key, shared=True)
    return issuer.certify(())


@pytest.mark.parametrize("release", EARLY_RELEASES)
def test_rotation_voids_the_shared_key_and_keeps_every_certificate(tmp_path, release, monkeypatch):
    answers, key = sample.unpack(release, tmp_path), tmp_path / "cluster.pub"
    made_up = made_up_with(layout.load_nodes(tmp_path)[0])
    with sample.running(tmp_path) as group, Client(group.client_toml) as client:

        def says_what_is_missing():
            return any("rotate-keys" in warning for warning in client.cluster().warnings)

        await_own_rotation(group, client, release)
        until(says_what_is_missing)
        since_the_upgrade, _ = erase(client, tmp_path, "plain", "u3")
        assert verified(tmp_path, made_up, key).exit_code == 0

        with monkeypatch.context() as patch:
            patch.setattr(keys, "publish", lambda *_: 1 / 0)  # it dies once the cluster has gone over
            assert efface("cluster", "rotate-keys", tmp_path).exit_code != 0
        result = efface("cluster", "rotate-keys", tmp_path)
        assert result.exit_code == 0, result.output
        until(lambda: not says_what_is_missing())

        assert "not endorsed" in verified(tmp_path, made_up, key).output
        for old in (*answers["accounts"]["certificates"].values(), since_the_upgrade):
            assert verified(tmp_path, old, key).exit_code == 0
            assert " and n" in verified(tmp_path, client.certificate(old["erasure"]), key).output
        group.stop()
        for node in range(3):
            group.start(node)
        group.wait_healthy()
        assert " and n" in verified(tmp_path, erase(client, tmp_path, "spread", "u3")[0], key).output


def test_the_folders_of_the_last_release_lose_the_audit_key_and_then_stop_signing(tmp_path):
    answers, key = sample.unpack("a36fbb64", tmp_path), tmp_path / "cluster.pub"
    with sample.running(tmp_path) as group, Client(group.client_toml) as client:

        def asks_for_rotation():
            return any("rotate-keys" in warning for warning in client.cluster().warnings)

        await_overwrite(group)
        until(asks_for_rotation)
        assert verified(tmp_path, made_up_by(*group.configs[:2]), key).exit_code == 0
        assert efface("cluster", "rotate-keys", tmp_path).exit_code == 0
        until(lambda: not asks_for_rotation())
        group.stop()
        assert not files_with(group, group.configs[0].audit_key)
        for node in range(3):
            group.start(node)
        group.wait_healthy()

        assert "not endorsed" in verified(tmp_path, made_up_by(*group.configs[:2]), key).output
        for old in answers["accounts"]["certificates"].values():
            assert verified(tmp_path, client.certificate(old["erasure"]), key).exit_code == 0
        assert verified(tmp_path, erase(client, tmp_path, "plain", "u3")[0], key).exit_code == 0
