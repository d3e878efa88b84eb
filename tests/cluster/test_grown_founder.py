"""The first node of a cluster that has grown: it never founds again, and it finds today's voters."""

import asyncio
import shutil
import signal
from functools import partial

import pytest

from efface import Client
from efface.api import schemas as s
from efface.base.tasks import insist
from efface.cluster.etcd.client import EtcdStore
from efface.cluster.etcd.notes import memory_path
from efface.node.local import LocalCluster
from tests.cluster.test_membership import SMALL, admit, settled
from tests.cluster.traffic import wait_for
from tests.set_up import founding_two_nodes


def lose_machine(cluster: LocalCluster) -> None:
    config = cluster.configs[0]
    cluster.kill(0)
    shutil.rmtree(config.data)
    memory_path(config.cluster_id, config.me.name).unlink()


def forget_own_notes(cluster: LocalCluster) -> None:
    """The operator's copy of the folder lacks what the node has written on its own machine."""
    for pattern in "*.started", "*.peers":
        for path in cluster.configs[0].folder.glob(pattern):
            path.unlink()


def has_logged(cluster: LocalCluster, since: int, *texts: str) -> bool:
    return any(text in cluster.log_path(0).read_text()[since:] for text in texts)


async def positions_in_etcd(cluster: LocalCluster) -> list[int]:
    store, positions = EtcdStore(cluster.configs[1]), []
    async with asyncio.timeout(60):
        while page := await insist(partial(store.read, max(positions, default=0))):
            positions += (position for position, _ in page)
    await store.close()
    return positions


def check_is_back(cluster: LocalCluster) -> None:
    cluster.wait_healthy()
    with Client(cluster.client_toml, urls=[cluster.urls[0]]) as client:
        assert client.get_record("acme", "ticket").subjects == ["ada"]


@pytest.mark.parametrize(("founders", "size"), [(1, 3), (2, 2)])
@founding_two_nodes
def test_a_rebuilt_machine_founds_no_second_cluster_while_the_others_are_paused(tmp_path, founders, size):
    with LocalCluster(tmp_path, nodes=founders, shards=1, **SMALL) as cluster:
        forget_own_notes(cluster)
        for _ in range(size - founders):
            admit(cluster, "add")
        settled(cluster, *(config.me.name for config in cluster.configs))
        with Client(cluster.client_toml) as client:
            client.put_records("acme", [s.Record("ticket", ["ada"])])
        for node in range(1, size):
            cluster.signal(node, signal.SIGSTOP)
        lose_machine(cluster)
        shutil.rmtree(tmp_path / "recovery" / "bundle", ignore_errors=True)  # it was on that machine
        since = len(cluster.log_path(0).read_text())
        cluster.start(0)
        waits = "the data folder is empty", "to learn whether this node has run before"
        wait_for(lambda: has_logged(cluster, since, *waits), "n1 to wait for the others")
        assert not list((cluster.data(0) / "etcd").rglob("*.wal"))


@pytest.mark.parametrize("lost", ["disk", "log"])
def test_it_comes_back_though_it_has_lost_its_vote_and_etcd_has_been_trimmed(tmp_path, lost):
    with LocalCluster(tmp_path, nodes=1, shards=1, **SMALL) as cluster:
        for _ in range(3):
            admit(cluster, "add")
        settled(cluster, "n1", "n2", "n3", "n4")
        logs = [cluster.log_path(node) for node in range(1, 4)]
        wait_for(lambda: sum("has caught up, and votes" in log.read_text() for log in logs) >= 2, "three voters")
        with Client(cluster.client_toml, urls=cluster.urls[1:]) as client:
            client.put_records("acme", [s.Record("ticket", ["ada"])])
            cluster.kill(0)
            lacking = asyncio.run(positions_in_etcd(cluster))[-1] + 1
            for number in range(100):
                client.put_tenant(f"t{number}")
            wait_for(lambda: not client.cluster().nodes[0].control, "the vote to pass")
            wait_for(lambda: asyncio.run(positions_in_etcd(cluster))[0] > lacking, "etcd to drop what n1 lacks")
        if lost == "disk":
            lose_machine(cluster)
        else:
            (cluster.data(0) / "control" / "corrupt").touch()
        cluster.start(0)
        check_is_back(cluster)
