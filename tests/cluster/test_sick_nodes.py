"""Real nodes, of which one has a process that is stuck."""

import asyncio
import os
import signal
from pathlib import Path

import pytest

from efface import Client
from efface.api.schemas import Chunk, Record
from efface.base.config import pki
from efface.base.tasks import attempt_all
from efface.cluster.etcd.gateway import Gateway
from efface.cluster.etcd.roster import Registrar, client_url
from efface.node.local import LocalCluster
from tests.cluster.traffic import wait_for


def pid_of(cluster, node, name):
    for stat in Path("/proc").glob("[0-9]*/stat"):
        try:
            if f"({name}" in stat.read_text() and os.getpgid(pid := int(stat.parent.name)) == cluster.pid(node):
                return pid
        except OSError:
            continue
    raise AssertionError(f"the node has no process {name}")


def leader_of_etcd(cluster):
    async def ask():
        gateway = Gateway(pki.peer_context(cluster.configs[0].folder, server=False))
        statuses = await attempt_all(Registrar(gateway).status(client_url(one.me)) for one in cluster.configs)
        await gateway.close()
        return next((node for node, status in enumerate(statuses) if status and status.is_leader), None)

    return asyncio.run(ask())


@pytest.mark.parametrize(
    ("process", "named"), [("efface-log", "log"), ("efface-manager", "etcd manager"), ("etcd", "etcd")]
)
def test_a_node_with_a_stuck_process_is_named_and_loses_its_roles(tmp_path, process, named):
    with LocalCluster(tmp_path, shards=3, snapshot_interval_s=0) as cluster:
        cluster.wait_healthy()
        sick = leader_of_etcd(cluster)
        name, others = cluster.configs[sick].me.name, [url for url in cluster.urls if url != cluster.urls[sick]]
        with Client(cluster.client_toml, urls=others) as client:
            os.kill(pid := pid_of(cluster, sick, process), signal.SIGSTOP)

            def is_named():
                now = client.cluster()
                states = {node.name: node.state for node in now.nodes if node.state != "active"}
                return f"{name}: its {named} process is stuck" in now.problems and states == {name: "sick"}

            wait_for(is_named, "the node to be named, and no other")
            wait_for(lambda: leader_of_etcd(cluster) not in (None, sick), "another leader of etcd")
            for tenant in "abc":
                assert client.put_records(tenant, [Record("r", ["u"], [Chunk("word")])])[0].status == "stored"
            os.kill(pid, signal.SIGCONT)
            cluster.wait_healthy(30)
