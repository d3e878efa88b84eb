"""A data key is rotated, and a lost control store made anew, on real nodes by the operator's commands."""

import asyncio
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from efface import Client
from efface.base.config import layout, pki
from efface.base.tasks import attempt
from efface.cluster.etcd.gateway import Gateway
from efface.cluster.etcd.roster import Registrar, client_url
from efface.cluster.keys import keeper
from efface.cluster.recovery import SECEDED
from efface.node.local import LocalCluster
from tests.cluster.test_membership import SMALL, TENANTS, admit, command
from tests.cluster.traffic import Traffic, record, wait_for


def test_a_data_key_is_rotated_under_traffic(tmp_path):
    with LocalCluster(tmp_path, shards=2, **SMALL) as cluster:
        cluster.wait_healthy()
        with Traffic(cluster, TENANTS):
            assert "old one is destroyed" in command(cluster, "rotate-data-key", "n2", "--wait")
        assert [path.name for path in (cluster.data(1) / "shards").iterdir()] == ["2"]
        assert "has no node 'n9'" in command(cluster, "rotate-data-key", "n9", exit_code=1)
        assert "nothing to recover" in command(cluster, "recover", "--yes", exit_code=1)


def test_a_lost_control_store_is_made_anew_although_the_node_that_was_asked_restarts(tmp_path):
    with LocalCluster(tmp_path, shards=2, **SMALL) as cluster, Client(cluster.client_toml) as client:
        cluster.wait_healthy()
        client.put_records("a", [record(1), record(2), record(3)])
        [proved] = client.erase("a", "u1").ids
        wait_for(lambda: client.erasure(proved).state == "complete", "the erasure")
        before = client.certificate(proved)
        cluster.stop(2)
        [blocked] = client.erase("a", "u2").ids
        # Two of three voters lose their part of etcd, and keep the rest of their data.
        cluster.stop(1)
        for node in 1, 2:
            shutil.rmtree(cluster.data(node) / "etcd" / "raft")
        for node in 1, 2:
            cluster.start(node)
            with Client(cluster.client_toml, urls=[cluster.urls[node]]) as restarted:
                assert not restarted.cluster().healthy

        with ThreadPoolExecutor() as threads:
            recovering = threads.submit(command, cluster, "recover", "--yes")
            wait_for((cluster.data(0) / SECEDED).exists, "the recovery to begin")
            time.sleep(1)
            cluster.kill(0)
            cluster.start(0)
            assert "The control store is back" in recovering.result()
        assert [bool(client.get_record("a", f"r{number}")) for number in (1, 2, 3)] == [False, False, True]
        assert client.certificate(proved)["custodians"] == before["custodians"]
        wait_for(lambda: client.erasure(blocked).state == "complete", "the erasure that was open")
        cluster.wait_healthy()


def is_away(client, name) -> bool:
    return any(node.name == name and node.state == "away" for node in client.cluster().nodes)


def test_the_operator_is_told_how_long_erasures_wait_for_a_removed_node(tmp_path):
    with LocalCluster(tmp_path, nodes=4, shards=1, **SMALL) as cluster:
        cluster.wait_healthy()
        with Client(cluster.client_toml, urls=cluster.urls[:1]) as client:
            client.put_records("a", [record(1)])
            name = [node.name for node in client.cluster().nodes if node.wanted][-1]
            cluster.signal(int(name[1:]) - 1, signal.SIGSTOP)
            for url in cluster.urls:  # the command may ask any node
                if url != cluster.urls[int(name[1:]) - 1]:
                    with Client(cluster.client_toml, urls=[url]) as other:
                        wait_for(lambda other=other: is_away(other, name), "it to be missed")
            assert "has been away for 2 minutes" in command(cluster, "remove", name, "--yes")
            [erasure] = client.erase("a", "u1").ids
            wait_for(lambda: name not in [node.name for node in client.cluster().nodes], "the removal to end")
            wait_for(lambda: len(client.erasure(erasure).waiting_on) <= 1, "the others to sign")
            [waiting] = client.erasure(erasure).waiting_on
            assert waiting.name == name and "in memory" in waiting.reason and "min more" in waiting.reason


def outcomes_of_an_erasure(cluster) -> set[tuple[str, str]]:
    with Client(cluster.client_toml, urls=cluster.urls[:1]) as client:
        [erasure] = client.erase("a", "u1").ids
        wait_for(lambda: client.erasure(erasure).state == "complete", "the erasure")
        return {(one["name"], one["outcome"]) for one in client.certificate(erasure)["custodians"]}


def test_erasures_complete_once_two_dead_nodes_of_four_are_replaced(tmp_path):
    with LocalCluster(tmp_path, nodes=4, shards=1, evict_after_s=8.0, **SMALL) as cluster:
        cluster.wait_healthy()
        with Client(cluster.client_toml) as client:
            client.put_records("a", [record(1)])
        for node in 3, 2:
            cluster.kill(node)
        for name in "n3", "n4":
            admit(cluster, "replace", "--yes", name)
        assert {("n3", "abandoned"), ("n4", "abandoned")} <= outcomes_of_an_erasure(cluster)


async def have_votes(*configs) -> bool:
    """In etcd, which follows the log's list of voters some seconds later."""
    gateway = Gateway(pki.peer_context(configs[0].folder, server=False))
    roster = await attempt(Registrar(gateway).glance([client_url(configs[0].founders[0])]))
    await gateway.close()
    return all(roster and (found := roster.find(config.me)) and not found.is_learner for config in configs)


def test_a_cluster_that_grew_while_a_node_was_dead_destroys_the_key_of_a_second(tmp_path):
    with LocalCluster(tmp_path, shards=1, evict_after_s=8.0, **SMALL) as cluster:
        cluster.wait_healthy()
        with Client(cluster.client_toml) as client:
            client.put_records("a", [record(1)])
        earlier = [path for node in (0, 1) for path in (cluster.data(node) / keeper.FOLDER).iterdir()]
        for _ in range(2):
            command(cluster, "add", cluster.reserve())
        cluster.kill(2)
        cluster.configs += layout.load_nodes(cluster.folder)[3:]
        for node in 3, 4:
            cluster.start(node)
        wait_for(lambda: not any(path.exists() for path in earlier), "the earlier shares to go")
        wait_for(lambda: asyncio.run(have_votes(*cluster.configs[3:])), "the new nodes to vote")
        cluster.kill(1)
        assert all(outcome != "abandoned" for _, outcome in outcomes_of_an_erasure(cluster))


def test_a_cluster_that_has_lost_the_snapshots_key_takes_snapshots_again_once_they_are_abandoned(tmp_path):
    with LocalCluster(tmp_path / "cluster", shards=1, **SMALL) as cluster, Client(cluster.client_toml) as client:
        client.put_records("a", [record(1)])
        assert client.create_snapshot().state == "ready"
        cluster.stop()
        for node in range(3):
            for path in (cluster.data(node) / keeper.FOLDER).iterdir():
                if b"archive/" in path.read_bytes():
                    path.unlink()
            cluster.start(node)
        client.move_snapshots(str(tmp_path / "new"), abandon=True)
        assert client.create_snapshot().state == "ready"
        assert ("snapshots", "verified") in outcomes_of_an_erasure(cluster)


def test_a_node_that_cannot_check_the_token_wants_the_recovery_key_before_it_counts_the_nodes(tmp_path):
    with LocalCluster(tmp_path / "c", shards=1, **SMALL) as cluster, Client(cluster.client_toml) as client:
        client.put_records("a", [record(1)])
        cluster.stop(1, 2)
        key = (cluster.folder / "recovery.key").rename(tmp_path / "offline.key")
        assert "with --key" in command(cluster, "recover", "--yes", exit_code=1)
        assert "only 1 of the 3 nodes" in command(cluster, "recover", "--yes", "--key", str(key), exit_code=1)
