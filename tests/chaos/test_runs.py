"""Short real runs, through the command."""

import json
import subprocess
import sys

from efface.node.local import LocalCluster


def chaos(*options):
    done = subprocess.run([sys.executable, "-m", "efface", "chaos", *map(str, options)], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout.splitlines()[-1])


def test_the_promises_hold_under_faults():
    faults = [f"--fault={name}" for name in ("kill", "kill_child", "pause", "partition", "power_loss_all", "old_disk")]
    settings = [f"--set={pair}" for pair in ("encrypt=false", "builtin_workers=false", "workers=1", "stores=1")]
    summary = chaos("--seconds=25", "--seed=1", "--rate=1000", *faults, *settings)
    assert summary["faults"] > 0
    assert summary["evidence"]["live records on disk"] > 0


def test_a_running_cluster_is_loaded_over_tls_and_judged_again_later(tmp_path):
    settings = {"tls": True, "purge_interval_s": 1, "builtin_workers": False, "workers": 1, "stores": 1}
    with LocalCluster(tmp_path / "cluster", **settings) as cluster:
        first = chaos("--cluster", cluster.client_toml, "--seconds=8", "--rate=1000", "--history", tmp_path / "history")
    assert chaos("--judge", tmp_path / "history") == first
