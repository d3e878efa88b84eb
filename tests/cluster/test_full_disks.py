"""Real nodes on small file systems, which a client's writes fill."""

import contextlib
import os
import shutil
import subprocess

import pytest

from efface import Client
from efface.api.schemas import Chunk, Record
from efface.base.errors import Unavailable
from efface.base.reserve import reserve_of
from efface.node.local import LocalCluster
from efface.shard.intake import RELIEF_S
from tests.cluster.traffic import wait_for
from tests.set_up import need
from tests.skips import may_not


@contextlib.contextmanager
def small_disk(folder, megabytes):
    folder.mkdir(parents=True, exist_ok=True)
    if subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", folder], check=False).returncode:
        pytest.skip(may_not("mount a file system"))
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def test_writes_are_refused_before_the_disks_fill_and_go_on_once_they_grow(tmp_path):
    cluster = LocalCluster(tmp_path, shards=1, purge_interval_s=0.5, builtin_workers=False)
    with contextlib.ExitStack() as stack:
        for node in range(3):
            stack.enter_context(small_disk(cluster.data(node), 330))
        stack.enter_context(cluster)
        client = stack.enter_context(Client(cluster.client_toml, retry_s=3))
        client.put_records("t", [Record("kept", ["bob"], [Chunk("printer jam")])])

        def fill():
            for batch in range(200):
                chunks = [Chunk("toner " + "." * 50_000)] * 4
                client.put_records("t", [Record(f"{batch}/{n}", [f"u{batch}"], chunks) for n in range(10)])

        with pytest.raises(Unavailable, match=r"the disk of n\d.* is nearly full"):
            fill()
        wait_for(lambda: "its disk is nearly full" in " ".join(client.cluster().problems), "the problem to show")
        assert not client.cluster().healthy
        assert [hit.record for hit in client.search("t", text="printer").hits] == ["kept"]
        client.erase("t", "bob").wait(30)
        assert client.search("t", text="printer").hits == []
        assert not any("will be started again" in cluster.log_path(node).read_text() for node in range(3))

        for node in range(3):
            subprocess.run(["mount", "-o", "remount,size=600m", cluster.data(node)], check=True)
        cluster.wait_healthy(15)
        assert client.put_records("t", [Record("late", ["eve"], [Chunk("paper")])])[0].status == "stored"


def test_writes_go_on_without_one_nearly_full_disk_and_its_node_catches_up_later(tmp_path):
    cluster = LocalCluster(tmp_path, shards=2, purge_interval_s=0.5, builtin_workers=False)
    with small_disk(cluster.data(0), 500), cluster, Client(cluster.client_toml, retry_s=180) as client:
        client.put_records("t", [Record("kept", ["bob"], [Chunk("printer jam")])])
        with (ballast := cluster.data(0) / "ballast").open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(ballast).free - (100 << 20))
        wait_for(lambda: "its disk is nearly full" in " ".join(client.cluster().problems), "the problem to show")

        def is_stored():
            with contextlib.suppress(Unavailable):
                return client.put_records("t", [Record("late", ["eve"], [Chunk("paper")])])[0].status == "stored"

        wait_for(is_stored, "a write")
        erasure = client.erase("t", "bob")
        ballast.unlink()
        cluster.wait_healthy()
        erasure.wait(60)
        with Client(cluster.client_toml, urls=cluster.urls[:1]) as first:
            assert [hit.record for hit in first.search("t", text="paper printer").hits] == ["late"]


def outgrow_the_second_node(cluster, client):
    cluster.wait_healthy()
    need(client.cluster().nodes[1].replicas, "a replica on n2")
    with (ballast := cluster.data(1) / "ballast").open("wb") as file:
        usage = shutil.disk_usage(ballast)
        os.posix_fallocate(file.fileno(), 0, usage.free - reserve_of(usage.total) - (10 << 20))
    cluster.kill(1)
    for batch in range(10):
        chunks = [Chunk("toner " + "." * 50_000)] * 4
        client.put_records("t", [Record(f"{batch}/{n}", [f"u{batch}"], chunks) for n in range(10)])
    cluster.start(1)
    return ballast


def test_a_replica_with_no_room_to_catch_up_goes_to_another_node(tmp_path):
    cluster = LocalCluster(tmp_path, nodes=4, shards=1, workers=1, stores=1)
    with small_disk(cluster.data(1), 500), cluster, Client(cluster.client_toml, urls=cluster.urls[:1]) as client:
        outgrow_the_second_node(cluster, client)
        wait_for(lambda: client.cluster().nodes[3].replicas, "the replica to move")
        client.erase("t", "u1").wait(60)
        assert "nearly full" not in cluster.log_path(1).read_text()


def test_a_replica_of_three_with_no_room_to_catch_up_stops_neither_writes_nor_erasures(tmp_path):
    cluster = LocalCluster(tmp_path, nodes=3, shards=1, workers=1, stores=1)
    with small_disk(cluster.data(1), 500), cluster, Client(cluster.client_toml, urls=cluster.urls[:1]) as client:
        ballast = outgrow_the_second_node(cluster, client)
        wait_for(lambda: "no room for a replica" in str(client.cluster().warnings), "the replica to wait")
        assert client.put_records("t", [Record("late", ["eve"], [Chunk("paper")])])[0].status == "stored"
        client.erase("t", "u1").wait(RELIEF_S + 60)
        assert "nearly full" not in cluster.log_path(1).read_text()
        ballast.unlink()
        cluster.wait_healthy()
