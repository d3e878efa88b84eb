"""Fixtures that tests of several packages share."""

import contextlib
import os
import shutil
import socket
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING
from unittest import mock

import pytest

from efface.node import ports
from tests import skips
from tests.tails import Tails

if TYPE_CHECKING:
    from efface.node.local import LocalCluster

HERE = Path(__file__).parent
# These use only the CPU and simulated time, so a crowded machine cannot fail them. All other tests are marked `real`.
COMPUTED = {"base", "columns", "control", "engine", "erasure", "gate", "index", "jobs", "lineage", "placement", "proof"}
COMPUTED |= {"shard", "simulation", "storage", "test_models.py"}
# This folder's samples run only on fixed ports, so its tests take turns. One worker starts on them at once.
SERIAL = "upgrade"
# These files take minutes, and their tests share no fixture. They go first, and each test goes to any free worker.
LONG = (
    "simulation/availability/test_overloads.py",
    "deploy/test_pods.py",
    "upgrade/test_rolling.py",
    "cluster/test_damaged_folders.py",
    "chaos/test_runs.py",
    "cluster/test_membership.py",
    "cluster/test_identity.py",
    "simulation/test_schedules.py",
    "simulation/writes/test_writes_at_the_limits.py",
    "simulation/test_planted.py",
    "test_models.py",
    "cluster/test_heavy_previews.py",
)
# These have files that keep one worker for a minute or more. Started last, each would leave the other workers idle.
SLOW = ("deploy", "outside", "cluster", "chaos", "bench", "snapshots", "docs", "fuzz", "etcd", "console", "known_bugs")
SLOW += ("client",)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--forbid-skips", action="store_true", help="fail a test that skips for want of a package")


def pytest_configure(config: pytest.Config) -> None:
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]  # no test may reach the bucket, or the source of credentials, of whoever runs it
    if config.getoption("--forbid-skips"):
        config.pluginmanager.register(skips)
    if config.getoption("--durations"):
        config.pluginmanager.register(Tails())


@pytest.hookimpl(tryfirst=True)  # before `-m` selects, and before xdist reads the groups
def pytest_collection_modifyitems(items: list[pytest.Item]) -> None:
    """Marks the `real` tests, keeps a file's tests on one worker, and puts what takes longest first."""
    ranks = {}
    for item in items:
        file = item.path.relative_to(HERE)
        folder = file.parts[0]
        if folder not in COMPUTED or "cluster" in getattr(item, "fixturenames", ()):
            item.add_marker(pytest.mark.real)
        if item.get_closest_marker("restores"):
            item.add_marker(pytest.mark.xdist_group(f"restores-{item.callspec.params['release']}"))
        elif str(file) not in LONG:
            item.add_marker(pytest.mark.xdist_group(folder if folder == SERIAL else f"{folder}-{file.stem}"))
        item.user_properties += [("group", mark.args[0]) for mark in item.iter_markers("xdist_group")]
        ranks[item] = folder != SERIAL, str(file) not in LONG, (*SLOW, folder).index(folder)
    items.sort(key=ranks.__getitem__)


@pytest.fixture(autouse=True)
def ports_stay_reserved() -> Iterator[None]:
    """Until the test ends. Another test's node on a stopped cluster's port would make a restore take that for alive."""
    reserve = ports.reserve_block

    def reserve_for_longer() -> tuple[int, socket.socket]:
        port, marker = reserve()
        markers.enter_context(marker.dup())
        return port, marker

    with contextlib.ExitStack() as markers, mock.patch.object(ports, "reserve_block", reserve_for_longer):
        yield


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator["LocalCluster"]:
    """Three real nodes, shared by a worker's tests: use tenants of your own, and leave the nodes running."""
    from efface.node.local import LocalCluster

    with LocalCluster(tmp_path_factory.mktemp("cluster"), shards=4, purge_interval_s=0.2, workers=2, stores=2) as nodes:
        nodes.wait_healthy()
        yield nodes
    for config in nodes.configs:
        shutil.rmtree(config.data)


@pytest.fixture(autouse=True)
def no_earlier_custodians(request: pytest.FixtureRequest) -> None:
    """The purgers and servers of earlier tests are gone, and the shared cluster would wait for them and warn."""
    if "cluster" in request.fixturenames:
        from efface.client import Client

        with Client(request.getfixturevalue("cluster").client_toml) as client:
            for each in client.custodians():
                client.retire_custodian(each.name, abandon=True)
