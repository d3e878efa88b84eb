"""`efface up` and LocalCluster, on whole nodes."""

import contextlib
import os
import signal
import subprocess
import sys
import time

import psutil
import pytest

from efface import Client
from efface.base.errors import Unavailable
from efface.node import ports
from efface.node.local import LocalCluster


def is_running(config):
    return ports.obstacle(config.me.host, config.me.port) is not None


@pytest.mark.parametrize(
    ("number", "status"), [(signal.SIGINT, 0), (signal.SIGHUP, 0), (signal.SIGKILL, -signal.SIGKILL)]
)
def test_nodes_end_with_up(tmp_path, number, status):
    with contextlib.closing(LocalCluster(tmp_path, nodes=1, workers=1, stores=1)) as cluster:
        command = ["env", "--default-signal=HUP", sys.executable, "-m", "efface", "up", tmp_path]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, process_group=0) as up:
            try:
                assert any(line.startswith(f"Ready at {cluster.urls[0]}") for line in up.stdout)
                assert is_running(cluster.configs[0])
            finally:
                os.killpg(up.pid, number)
            assert up.wait(60) == status
        while is_running(cluster.configs[0]):
            time.sleep(0.05)


@pytest.mark.parametrize("command", ["up", "node"])
def test_no_process_of_a_node_heeds_a_hang_up_under_nohup(tmp_path, command):
    with contextlib.closing(LocalCluster(tmp_path, nodes=1, workers=1, stores=1)) as cluster:
        folder = tmp_path if command == "up" else cluster.configs[0].folder
        words = ["nohup", sys.executable, "-m", "efface", command, folder]
        with (
            subprocess.Popen(words, stdout=subprocess.DEVNULL, process_group=0) as job,
            Client(cluster.client_toml) as client,
        ):
            try:
                client.put_records("desk", [{"id": "before", "subjects": ["ada"]}])
                tree = [psutil.Process(job.pid), *psutil.Process(job.pid).children(recursive=True)]
                for group in {os.getpgid(process.pid) for process in tree}:
                    os.killpg(group, signal.SIGHUP)
                client.erase("desk", "ada").wait()
                assert all(process.is_running() and process.status() != psutil.STATUS_ZOMBIE for process in tree)
            finally:
                job.terminate()
            assert job.wait(60) == 0


def test_only_its_own_user_can_read_the_logs_also_in_a_folder_of_an_earlier_release(tmp_path):
    with contextlib.closing(LocalCluster(tmp_path, nodes=1, workers=1, stores=1)) as cluster:
        (logs := cluster.log_path(0).parent).mkdir(exist_ok=True)
        logs.chmod(0o755)
        cluster.start(0)
        assert not logs.stat().st_mode & 0o077


@pytest.mark.parametrize(("settings", "nightly_at"), [({}, ""), ({"nightly_at": "03:00"}, "03:00")])
def test_a_throw_away_cluster_has_a_nightly_job_only_if_asked(tmp_path, settings, nightly_at):
    with contextlib.closing(LocalCluster(tmp_path, nodes=1, **settings)) as cluster:
        assert cluster.configs[0].settings.nightly_at == nightly_at


def test_a_node_is_ready_again_after_a_crash_and_after_a_stop(tmp_path):
    with LocalCluster(tmp_path, workers=1, stores=1) as cluster:
        for end in (cluster.kill, cluster.stop):
            end(1)
            assert [is_running(config) for config in cluster.configs] == [True, False, True]
            cluster.start(1)
            cluster.wait_healthy()
    assert not any(map(is_running, cluster.configs))


def test_a_node_without_etcd_says_what_to_install(tmp_path):
    cluster = LocalCluster(tmp_path, nodes=1, etcd_bin=tmp_path / "absent")
    with pytest.raises(Unavailable, match=r"(?s)n1 has exited.*Error: .*Install etcd"), cluster:
        pass
