"""A bridge as a process of its own, and a privacy tool's callback server, both on loopback."""

import pytest

from efface.client import Client
from tests.bridge.parties import Bridge, Receiver


@pytest.fixture
def client(cluster):
    with Client(cluster.client_toml) as connected:
        yield connected


@pytest.fixture
def receiver():
    with Receiver() as server:
        yield server


@pytest.fixture
def bridge(cluster, receiver, tmp_path):
    made = Bridge(tmp_path, cluster.client_toml, receiver.url)
    yield made
    made.kill()
