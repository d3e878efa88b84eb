import subprocess
import sys
from pathlib import Path

import pytest

from efface import Client
from efface.client import Unavailable
from efface.node.local import LocalCluster


def test_status_does_not_wait_for_a_bundle_that_is_away(tmp_path):
    with LocalCluster(tmp_path / "c", workers=1, stores=1) as cluster, Client(cluster.client_toml, retry_s=0) as client:
        cluster.wait_healthy()
        client.put_tenant("t")
        bundle = Path(cluster.configs[0].folder, cluster.configs[0].settings.bundle_path).resolve()
        bundle.rename(tmp_path / "aside")
        with pytest.raises(Unavailable):
            client.erase("t", "ada")
        command = [sys.executable, "-m", "efface", "status", "--config", cluster.client_toml, "--retry", "3600"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=100)
    assert done.returncode == 5 and "bundle" in done.stdout
    assert "The open erasures are unknown" in done.stderr
