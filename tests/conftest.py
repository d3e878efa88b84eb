"""Fixtures that tests of several packages share."""

import shutil
from collections.abc import Iterator
from typing import TYPE_CHECKING

import pytest

if TYPE_CHECKING:
    from efface.node.local import LocalCluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator["LocalCluster"]:
    """Three real nodes, shared by a worker's tests: use tenants of your own, and leave the nodes running."""
    from efface.node.local import LocalCluster

    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=4, purge_interval_s=0.2, workers=2, stores=2) as nodes:
        nodes.wait_healthy()
        yield nodes
    for config in nodes.configs:
        shutil.rmtree(config.data)
