"""Fixtures that tests of several packages share."""

import shutil
from collections import Counter
from collections.abc import Iterator
from typing import TYPE_CHECKING

import pytest

if TYPE_CHECKING:
    from efface.node.local import LocalCluster

LONG_AND_IDLE = ("test_damaged_folders.py",)


def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Files that mostly wait go first, and then those with the most tests. So the schedules' load comes late."""
    counts = Counter(item.path for item in items)
    items.sort(key=lambda item: (item.path.name not in LONG_AND_IDLE, -counts[item.path]))


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator["LocalCluster"]:
    """Three real nodes, shared by a worker's tests: use tenants of your own, and leave the nodes running."""
    from efface.node.local import LocalCluster

    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=4, purge_interval_s=0.2, workers=2, stores=2) as nodes:
        nodes.wait_healthy()
        yield nodes
    for config in nodes.configs:
        shutil.rmtree(config.data)
