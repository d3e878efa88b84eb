"""Short real runs, through the command."""

import json
import signal
import subprocess
import sys
import time
from collections import Counter
from unittest.mock import Mock, patch

import pytest

from efface.base.config import layout
from efface.chaos import run, sweep
from efface.chaos.history import History
from efface.chaos.judge import judge, lacks_only_luck
from efface.chaos.nemesis import Nemesis
from efface.chaos.wire import PATIENCE_S
from efface.client import Client
from efface.node.local import LocalCluster


def chaos(*options):
    done = subprocess.run([sys.executable, "-m", "efface", "chaos", *map(str, options)], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout.splitlines()[-1])


def load_until(cluster, complete_erasures, *options, needs_more=lambda: False):
    """Ends the load when it has done that much, however long a busy machine takes. Returns the summary."""
    command = [sys.executable, "-m", "efface", "chaos", f"--cluster={cluster.client_toml}", "--seconds=9999", *options]
    with Client(cluster.client_toml) as client, subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        while client.count_erasures(state="complete") < complete_erasures and process.poll() is None:
            time.sleep(0.1)
        deadline = time.monotonic() + PATIENCE_S
        while process.poll() is None and time.monotonic() < deadline and needs_more():
            time.sleep(0.5)
        process.send_signal(signal.SIGTERM)
        output = process.communicate()[0]
    print(output)
    return json.loads(output.splitlines()[-1])


def test_the_promises_hold_under_faults():
    faults = [f"--fault={name}" for name in ("kill", "kill_child", "pause", "partition", "power_loss_all", "old_disk")]
    settings = [f"--set={pair}" for pair in ("encrypt=false", "builtin_workers=false", "workers=1", "stores=1")]
    summary = chaos("--seconds=25", "--seed=1", "--rate=1000", *faults, *settings)
    assert summary["faults"] > 0
    assert summary["evidence"]["live records on disk"] > 0


@pytest.mark.parametrize(("erasures", "rounds"), [(100, 2), (9, 0)])
async def test_faults_go_on_for_a_run_that_was_unlucky_and_not_for_one_that_was_slow(erasures, rounds):
    busy = {"erasures": erasures, "records kept": 100, "late writes": 100}
    evidence = [Counter(busy | {"summaries rebuilt": count}) for count in (2, 5, 6)]
    harmer = Nemesis(Mock(nodes=[]), Mock(), Mock(), Mock(), 1, print)
    with (
        patch.multiple("efface.chaos.judge", History=Mock(), read_facts=Mock(), _evidence=Mock(side_effect=evidence)),
        patch.object(harmer, "_round") as harm,
    ):
        await harmer.run(["kill"], 1, lambda: lacks_only_luck(None))
    assert harm.await_count == rounds


def test_a_running_cluster_is_loaded_over_tls_and_judged_again_later(tmp_path):
    settings = {"tls": True, "purge_interval_s": 1, "builtin_workers": False, "workers": 1, "stores": 1}
    path = tmp_path / "history"
    with LocalCluster(tmp_path / "cluster", **settings) as cluster:
        layout.set_urls(cluster.folder, cluster.urls[::-1])
        first = load_until(cluster, 150, "--rate=1000", f"--history={path}", needs_more=lambda: lacks_only_luck(path))
    assert first["passed"]
    assert History(path).setup.nodes == ["n3", "n2", "n1"]
    assert chaos("--judge", path) == first


def test_a_restore_takes_nothing_back_and_shuts_the_thawed_cluster_out():
    summary = chaos(
        "--seconds=30", "--seed=1", "--rate=600", "--fault=restore_frozen", "--set=workers=1", "--set=stores=1"
    )
    assert summary["faults_by_kind"] == {"restore_frozen": 1}


def test_a_restore_from_the_folders_loses_no_write():
    summary = chaos(
        "--seconds=30", "--seed=1", "--rate=600", "--fault=restore_folders", "--set=workers=1", "--set=stores=1"
    )
    assert summary["faults_by_kind"] == {"restore_folders": 1}


def test_a_rebuild_makes_its_own_snapshot():
    summary = chaos("--seconds=20", "--seed=1", "--rate=1000", "--fault=rebuild", "--set=workers=1", "--set=stores=1")
    assert summary["faults_by_kind"].keys() == {"snapshot", "rebuild"}


def test_sigterm_ends_the_load_on_a_running_cluster_and_gives_a_verdict(tmp_path):
    with LocalCluster(tmp_path / "cluster", 1, workers=1, stores=1, purge_interval_s=1) as cluster:
        summary = load_until(cluster, 10, "--rate=300")
    assert summary["replies_checked"] > 0
    assert summary["violations"].keys() <= {"too_idle"}


def test_a_destroyed_node_owes_no_answer_when_the_cluster_stays_unhealthy(tmp_path, monkeypatch):
    monkeypatch.setattr(sweep, "PATIENCE_S", 5)
    with LocalCluster(tmp_path / "cluster", workers=1, stores=1) as cluster:
        plan = run.Plan(tmp_path / "history", seed=1, seconds=2, clients=1, rate_per_s=300)

        def destroy_first(*arguments):
            cluster.kill(2)
            for url in cluster.urls[:2]:
                with Client(urls=[url], token=cluster.token) as client:
                    while client.cluster().healthy:
                        time.sleep(0.1)
            return sweep.sweep(*arguments)

        monkeypatch.setattr(run, "sweep", destroy_first)
        run.on_running_cluster(plan, cluster.client_toml, cluster.client_toml.with_name("cluster.pub"), None)
    history = History(plan.history)
    verdict = judge(history)
    assert [event.nodes for event in history.events() if event.kind == "healed"] == [[0, 1]]
    assert verdict.evidence["records kept"] > 0
    assert verdict.violations["cluster_recovers"] == 1
    assert not any(line.startswith("n3 gave no answer") for lines in verdict.examples.values() for line in lines)
