"""A cluster on an etcd that it does not run."""

import asyncio
import contextlib
import subprocess

import pytest

from efface import Client
from efface.base.errors import Unavailable
from efface.base.tasks import now_s
from efface.cluster.control.store import Tip
from efface.cluster.etcd.binary import find_etcd, plain_environment
from efface.cluster.etcd.gateway import DECISION_S
from efface.node.local import LocalCluster
from efface.node.ports import reserve_block
from tests.etcd.rig import eventually
from tests.snapshots.living import QUICK, erase, ticket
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


async def test_an_append_that_was_decided_before_etcd_started_again_does_not_land(tmp_path, make_rig):
    port, reservation = reserve_block()
    store = make_rig(1, etcd_endpoints=f"http://127.0.0.1:{port}").store
    first, second = Tip(1, b"1" * 32), Tip(2, b"2" * 32)

    async def is_appended(after, tip, since_s=None):
        return await store.append(after, b"entry", tip.link, since_s=since_s or now_s()) == tip

    async def holds_one_entry():
        return len(await store.read(0)) == 1

    with reservation:
        with running_etcd(tmp_path, port):
            await eventually(lambda: is_appended(Tip(0, b""), first))
            decided_s = now_s()
        with running_etcd(tmp_path, port):
            await eventually(holds_one_entry)
            for _ in range(3):
                with pytest.raises(Unavailable):
                    await is_appended(first, second, decided_s)
            assert await holds_one_entry()
            await eventually(lambda: is_appended(first, second))


async def test_an_append_that_was_decided_before_a_pause_is_not_sent_on_a_connection_that_stayed_open(
    etcd_url, make_rig
):
    """A proxy's does, whatever becomes of etcd."""
    store, first = make_rig(1, etcd_endpoints=etcd_url).store, Tip(1, b"1" * 32)

    async def is_appended(after, tip, since_s=None):
        return await store.append(after, b"entry", tip.link, since_s=since_s or now_s()) == tip

    await eventually(lambda: is_appended(Tip(0, b""), first))
    decided_s = now_s()
    await asyncio.sleep(DECISION_S + 0.01)
    with pytest.raises(Unavailable):
        await is_appended(first, Tip(2, b"2" * 32), decided_s)
    assert len(await store.read(0)) == 1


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
        client.put_records("unknown-to-the-bundle", [ticket("late", "late")])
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
