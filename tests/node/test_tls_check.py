"""A node on an empty folder whose `tls` differs from its peers' stops, and names the setting."""

import shutil
import time

import pytest

from efface.node.local import LocalCluster


@pytest.mark.parametrize("tls", [False, True])
def test_a_wrong_tls_on_an_empty_folder_is_named(tmp_path, tls):
    right, wrong = (f"tls = {str(value).lower()}" for value in (tls, not tls))
    with LocalCluster(tmp_path, nodes=3, workers=1, stores=1, tls=tls) as cluster:
        cluster.wait_healthy()
        cluster.kill(2)
        shutil.rmtree(cluster.data(2))
        path = cluster.data(2).parent / "node.toml"
        path.write_text(path.read_text().replace(right, wrong))
        cluster.start(2)
        deadline = time.monotonic() + 60
        while not cluster.exited() and time.monotonic() < deadline:
            time.sleep(0.1)
        assert cluster.exited() == [2]
        assert f"put `{right}` in" in cluster.log_path(2).read_text()
