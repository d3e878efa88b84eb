"""A cluster on an etcd that it does not run."""

import asyncio
import contextlib
import hashlib
import subprocess

import pytest

from efface import Client
from efface.base.errors import Refused, Unavailable
from efface.cluster.control import commands as c
from efface.cluster.control.store import Tip
from efface.cluster.etcd.binary import find_etcd, plain_environment
from efface.cluster.etcd.client import EtcdStore
from efface.node.local import LocalCluster
from efface.node.ports import reserve_block
from tests.snapshots.living import QUICK, erase, ticket, until
from tests.snapshots.test_restore import restored


@contextlib.contextmanager
def running_etcd(tmp_path, port):
    """With its default settings."""
    client, peer = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{port + 1}"
    command = [find_etcd(None).path, f"--data-dir={tmp_path / 'etcd'}", f"--initial-cluster=default={peer}"]
    command += [f"--listen-client-urls={client}", f"--advertise-client-urls={client}"]
    command += [f"--listen-peer-urls={peer}", f"--initial-advertise-peer-urls={peer}"]
    with subprocess.Popen(command, env=plain_environment(), stderr=subprocess.DEVNULL) as etcd:
        try:
            yield client
        finally:
            etcd.kill()


@pytest.fixture
def etcd_url(tmp_path):
    port, reservation = reserve_block()
    with reservation, running_etcd(tmp_path, port) as url:
        yield url


def test_a_cluster_erases_restarts_and_is_restored_onto_the_etcd_that_holds_its_log(tmp_path, etcd_url):
    old = tmp_path / "old"
    with LocalCluster(old, etcd_endpoints=etcd_url, **QUICK) as cluster, Client(cluster.client_toml) as client:
        client.put_records("acme", [ticket(name, name) for name in ("gone", "kept")])
        client.create_snapshot()
        assert erase(client, old, "acme", "gone")[1].keys() == {"n1", "n2", "n3", "snapshots"}
        cluster.kill(0)
        cluster.start(0)
        cluster.wait_healthy()
        assert not list(old.glob("n*/data/etcd/raft"))
        (old / "recovery").rename(tmp_path / "recovery")
        with Client(cluster.client_toml, retry_s=1) as hasty, pytest.raises(Unavailable):
            hasty.put_records("unknown-to-the-bundle", [ticket("late", "late")])
        assert client.get_tenant("unknown-to-the-bundle")
    sources = [
        "--snapshots",
        old / "snapshots",
        "--bundle",
        tmp_path / "recovery/bundle",
        "--key",
        old / "recovery.key",
    ]
    with (
        restored(tmp_path / "new", f"--set=etcd_endpoints={etcd_url}", *sources) as group,
        Client(group.client_toml) as client,
    ):
        assert [bool(client.get_record("acme", f"id-{name}-end")) for name in ("gone", "kept")] == [False, True]


async def append_unsigned(config, command):
    store, tip, ours = EtcdStore(config), Tip(1, b""), None
    try:
        while tip != ours:
            raw = c.encode(c.Entry(c.FORMAT, tip.position + 1, tip.link, 0, 0, [command]))
            tip = await store.append(tip, raw, (ours := Tip(tip.position + 1, c.link_of(raw))).link)
    finally:
        await store.close()


def test_another_writers_entry_makes_no_token_and_a_recovery_goes_on_without_it(tmp_path, etcd_url):
    with (
        LocalCluster(tmp_path / "c", etcd_endpoints=etcd_url, **QUICK) as cluster,
        Client(cluster.client_toml) as client,
    ):
        client.put_records("acme", [ticket(name, name) for name in ("gone", "kept")])
        added = c.AddToken("tok-other", hashlib.sha256(b"other").digest(), "admin", None, "admin")
        asyncio.run(append_unsigned(cluster.configs[0], added))
        until(lambda: "has signed entry" in str(client.cluster()))
        with Client(cluster.client_toml, token="other") as other, pytest.raises(Refused):
            other.whoami()
        client.recover()
        erase(client, cluster.folder, "acme", "gone")
        assert client.get_record("acme", "id-kept-end") and [token.id for token in client.tokens()] == ["admin"]
