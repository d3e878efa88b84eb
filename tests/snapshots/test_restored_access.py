"""What a drill and a restore do to tokens and to the key behind certificates."""

import contextlib
import http.client
import shutil

from msgspec.structs import replace

from efface import Client
from efface.base.config import authority, trust
from efface.client.access import read_config
from efface.node.local import LocalCluster
from tests.cluster.test_identity import certify, verified
from tests.cluster.test_operators_folder import made_up
from tests.snapshots.living import QUICK
from tests.snapshots.test_restore import efface, restored


def status(group, token):
    me = group.configs[0].me
    with contextlib.closing(http.client.HTTPConnection(me.host, me.port, timeout=30)) as connection:
        connection.request("GET", "/v1/whoami", headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse().status


def test_a_drill_speaks_for_nobody_and_a_restore_revives_no_token(tmp_path):
    old, key = tmp_path / "old", tmp_path / "cluster.pub"
    sources = ["--snapshots", old / "snapshots", "--bundle", old / "recovery/bundle", "--key", old / "recovery.key"]
    with LocalCluster(old, **QUICK) as cluster, Client(cluster.client_toml) as client:
        first, admin = certify(client, "first"), read_config(cluster.client_toml).token
        kept, *revoked = (client.create_token("read") for _ in range(21))
        client.create_snapshot()
        assert efface("cluster", "rotate-keys", old).exit_code == 0
        shutil.copy(old / "cluster.pub", key)
        admissions = {name: node.admission for name, node in client.keys().nodes.items()}
        secret = authority.certificate_secret(authority.read_key(old / authority.KEY_FILE))  # which running nodes have
        forged = made_up(*(replace(one, admissions=admissions, certificate_secret=secret) for one in cluster.configs))

        with restored(tmp_path / "drill", *sources, "--drill") as drill, Client(drill.client_toml) as rehearsing:
            assert [status(drill, token) for token in (admin, kept.token)] == [401, 401]
            for certificate in (certify(rehearsing, "alive"), rehearsing.certificate(first["erasure"])):
                assert verified(tmp_path, certificate, tmp_path / "drill/cluster.pub").exit_code == 0
                assert "not endorsed" in verified(tmp_path, certificate, key).output

        for token in revoked:
            client.revoke_token(token.id)
        for node in range(3):
            cluster.kill(node)
    signing_key = (old / "signing.key").read_bytes()
    (old / "signing.key").unlink()

    with restored(tmp_path / "new", *sources) as group, Client(group.client_toml) as client:
        assert {status(group, token) for token in (admin, *(one.token for one in revoked))} == {401}
        assert status(group, kept.token) == 200
        assert (tmp_path / "new/signing.key").read_bytes() == signing_key
        for certificate in (first, client.certificate(first["erasure"]), certify(client, "second")):
            assert verified(tmp_path, certificate, key).exit_code == 0
            assert verified(tmp_path, certificate, tmp_path / "new/cluster.pub").exit_code == 0
        before, after = (trust.decode(path.read_bytes()) for path in (key, tmp_path / "new/cluster.pub"))
        expected = replace(before.charter, outgoing=("n1", "n2", "n3"), written_ms=after.charter.written_ms)
        assert (after.key, after.charter) == (before.key, expected) and expected.written_ms > before.charter.written_ms
        assert verified(tmp_path, forged, key).exit_code == 0
        assert "only nodes that have left" in verified(tmp_path, forged, tmp_path / "new/cluster.pub").output
        assert [entry.token for entry in client.audit() if entry.action == "restore"] == ["recovery.key"]
