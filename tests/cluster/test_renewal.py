"""The cure for TLS certificates that have expired under a running cluster."""

import datetime
import ssl

import pytest

from efface import Client
from efface.base.config import layout, pki
from efface.node.local import LocalCluster
from tests.cluster.test_identity import certify
from tests.cluster.test_membership import SMALL, command
from tests.cluster.traffic import wait_for


def test_a_rolling_restart_works_once_expired_certificates_are_renewed(tmp_path, monkeypatch):
    with monkeypatch.context() as briefly:
        briefly.setattr(pki, "NODE_DAYS", 30 / 86_400)
        cluster = LocalCluster(tmp_path, shards=1, tls=True, **SMALL)
    with cluster:
        last = max(pki.expiry(config.folder) for config in cluster.configs) + datetime.timedelta(seconds=1)
        wait_for(lambda: datetime.datetime.now(datetime.UTC) > last, "the certificates to expire")
        command(cluster, "rotate-certs")
        for node in range(3):
            cluster.stop(node)
            cluster.start(node)
            cluster.wait_ready(60)
        with Client(cluster.client_toml) as client:
            assert certify(client, "ada")["custodians"]


def shown(server, folder):
    """The serial of the certificate that a caller is shown."""
    there, back = ssl.MemoryBIO(), ssl.MemoryBIO()
    caller = pki.peer_context(folder, server=False).wrap_bio(back, there, server_hostname="localhost")
    listener = server.wrap_bio(there, back, server_side=True)
    for end in caller, listener:
        with pytest.raises(ssl.SSLWantReadError):
            end.do_handshake()
    caller.do_handshake()
    return int(caller.getpeercert()["serialNumber"], 16).to_bytes(20)


def test_a_pair_that_is_half_copied_leaves_the_earlier_one_in_use(tmp_path):
    first, second, _ = layout.init_cluster(tmp_path, layout.loopback_addresses(7700, 3))
    server, earlier, key = pki.public_context(first.folder), pki.serial(first.folder), first.folder / "node.key"
    earlier_key = key.read_bytes()
    pki.issue(tmp_path, first.me)
    later_key = key.read_bytes()
    for stale in earlier_key, b"":
        key.write_bytes(stale)
        assert shown(server, second.folder) == earlier
    key.write_bytes(later_key)
    assert shown(server, second.folder) == pki.serial(first.folder) != earlier
