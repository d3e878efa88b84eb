"""Real nodes are added, removed, replaced and restarted by the operator's commands, under traffic."""

import tomllib
from concurrent.futures import ThreadPoolExecutor

import pytest
from click.testing import CliRunner

from efface import Client
from efface.base.config import layout
from efface.cli.main import main
from efface.node.local import LocalCluster
from tests.cluster.traffic import Traffic, wait_for

SMALL = {"workers": 1, "stores": 1, "purge_interval_s": 0.5}
TENANTS = ["a", "b", "c", "d"]


def command(cluster: LocalCluster, name: str, *arguments: str, exit_code: int = 0) -> str:
    result = CliRunner().invoke(main, ["cluster", name, str(cluster.folder), *arguments])
    assert result.exit_code == exit_code, result.output
    return result.output


def admit(cluster: LocalCluster, name: str, *arguments: str) -> None:
    command(cluster, name, *arguments, cluster.reserve())
    start_newest(cluster)


def start_newest(cluster: LocalCluster) -> None:
    cluster.configs.append(layout.load_nodes(cluster.folder)[-1])
    cluster.start(len(cluster.configs) - 1)


def settled(cluster: LocalCluster, *names: str) -> dict:
    """The nodes in the answer that says so. The next may come from a node that is a step behind."""
    with Client(cluster.client_toml) as client:
        now = None

        def is_settled() -> bool:
            nonlocal now
            now = client.cluster()
            return now.healthy and not now.changes and {node.name for node in now.nodes} == set(names)

        try:
            wait_for(is_settled, "the cluster to settle")
        except AssertionError as failure:
            raise AssertionError(now) from failure
    nodes = {node.name: node for node in now.nodes}
    assert set(tomllib.loads(cluster.client_toml.read_text())["urls"]) == {node.url for node in nodes.values()}
    return nodes


def stops_by_itself(cluster: LocalCluster, node: int) -> None:
    wait_for(lambda: node in cluster.exited(), "the removed node to stop")
    cluster.kill(node)
    assert "has been removed from the cluster" in cluster.log_path(node).read_text()
    assert [path for name in ("shards", "keys") for path in (cluster.data(node) / name).rglob("*")] == []


def test_one_node_grows_to_six_and_shrinks_to_three_others(tmp_path):
    with LocalCluster(tmp_path, nodes=1, shards=4, **SMALL) as cluster, Traffic(cluster, TENANTS):
        for size in 3, 5, 6:
            while len(cluster.configs) < size:
                admit(cluster, "add")
            nodes = settled(cluster, *(f"n{number}" for number in range(1, size + 1)))
            assert sum(node.control for node in nodes.values()) == min(size, 5)
            shares = [node.replicas for node in nodes.values()]
            assert sum(shares) == 12 and max(shares) - min(shares) <= 1

        for node in range(3):
            assert "its key is destroyed" in command(cluster, "remove", f"n{node + 1}", "--yes", "--wait")
            stops_by_itself(cluster, node)
        assert all(node.control and node.replicas == 4 for node in settled(cluster, "n4", "n5", "n6").values())
        assert "add one first" in command(cluster, "remove", "n4", "--yes", exit_code=1)

        with ThreadPoolExecutor() as threads:  # although the node that founded the cluster is gone
            adding = threads.submit(command, cluster, "add", cluster.reserve(), "--wait")
            wait_for(lambda: cluster.client_toml.read_text().count("http") == 4, "the new node's URL")
            start_newest(cluster)
            assert "n7 has its share" in adding.result()
        assert settled(cluster, "n4", "n5", "n6", "n7")["n7"].replicas == 3


def test_a_dead_control_node_is_replaced(tmp_path):
    with LocalCluster(tmp_path, shards=2, evict_after_s=30.0, **SMALL) as cluster:  # erasures wait that long for it
        cluster.wait_healthy()
        with Traffic(cluster, TENANTS):
            cluster.kill(0)
            admit(cluster, "replace", "--yes", "n1")
            nodes = settled(cluster, "n2", "n3", "n4")
            assert nodes["n4"].control and nodes["n4"].replicas == 2

            cluster.start(0)
            stops_by_itself(cluster, 0)
            cluster.kill(1)  # the new node is now needed for every majority
            cluster.start(1)


def test_the_only_node_is_replaced(tmp_path):
    with LocalCluster(tmp_path, nodes=1, shards=2, **SMALL) as cluster, Traffic(cluster, TENANTS):
        admit(cluster, "replace", "--yes", "n1")
        stops_by_itself(cluster, 0)
        command(cluster, "remove", "n1", "--yes", "--wait")
        assert settled(cluster, "n2")["n2"].replicas == 2


@pytest.mark.parametrize("nodes", [3, 5])
def test_a_rolling_restart_fails_no_search(tmp_path, nodes):
    with LocalCluster(tmp_path, nodes=nodes, shards=4, **SMALL) as cluster:
        cluster.wait_healthy()
        with Traffic(cluster, TENANTS, retry_s=1.0), Client(cluster.client_toml) as client:
            for node in range(nodes):
                cluster.stop(node)
                shown = {each.name: each for each in client.cluster().nodes}[f"n{node + 1}"]
                assert (shown.state, shown.replicas) == ("away", 0)
                cluster.start(node)
                cluster.wait_ready()
                with Client(cluster.client_toml, urls=[cluster.urls[node]]) as restarted:
                    shown = restarted.cluster().nodes[node]
                assert shown.replicas >= shown.wanted > 0


def test_wrong_changes_are_refused_and_leave_the_folder_alone(cluster):
    before = sorted(cluster.folder.iterdir()), cluster.client_toml.read_text()
    assert "has no node 'n9'" in command(cluster, "remove", "n9", "--yes", exit_code=1)
    assert "too close" in command(cluster, "add", f"127.0.0.1:{cluster.configs[0].me.port + 1}", exit_code=1)
    assert "not confirmed" in command(cluster, "remove", "n1", exit_code=4)
    assert (sorted(cluster.folder.iterdir()), cluster.client_toml.read_text()) == before
