"""Writes through real proxies, which may go on holding a request after its client has given up."""

import signal
import time

import pytest

from efface.client import Artifact, Chunk, Client, Parent, Record, Unavailable
from efface.client.session import Session
from efface.node.local import LocalCluster
from tests.proxies import proxy

# By default nginx ends its own request when the client's ends. The other two keep it waiting.
PROXIES = {
    "nginx": ("nginx", ""),
    "nginx that waits": ("nginx", "proxy_ignore_client_abort on;"),
    "haproxy": ("haproxy", ""),
}
FROZEN = 2


def eventually(attempt):
    while not (result := attempt()):
        time.sleep(0.05)
    return result


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("proxied"), workers=1, stores=1, shards=2) as cluster:
        yield cluster


@pytest.fixture(params=PROXIES)
def front(request, nodes, tmp_path):
    """A proxy before the node that is frozen."""
    kind, directives = PROXIES[request.param]
    with proxy(kind, nodes.urls[FROZEN], tmp_path, directives) as started:
        yield started


def writes_ended(nodes):
    lines = (nodes._get(FROZEN, "/metrics") or b"").decode().splitlines()
    return sum(int(line.split()[-1]) for line in lines if 'operation="write_' in line)


def test_writes_that_a_proxy_held_for_a_frozen_node_do_not_undo_later_ones(front, nodes, tenant, monkeypatch):
    names = [f"r{number}" for number in range(8)]

    def records(text):
        return [Record(name, ["ada"], [Chunk(text, [1.0])]) for name in names]

    def note(text):
        return [Artifact("note", "note", [Parent(record="r0")], text=text)]

    nodes.wait_healthy()
    with (
        Client(nodes.client_toml, urls=[front.url], retry_s=0) as proxied,
        # Each write needs a kept connection, since a new one would wait for the frozen node's proof.
        Client(nodes.client_toml, urls=[front.url], retry_s=0) as second,
        Client(nodes.client_toml, urls=nodes.urls[:1]) as direct,
    ):
        direct.put_tenant(tenant, shards=2)
        proxied.put_records(tenant, records("first"))
        second.put_artifacts(tenant, note("first"))
        before = writes_ended(nodes)
        nodes.signal(FROZEN, signal.SIGSTOP)
        try:
            with monkeypatch.context() as patch:
                patch.setitem(Session.call.__kwdefaults__, "patience_s", 0.5)
                for put, items in (proxied.put_records, records), (second.put_artifacts, note):
                    with pytest.raises(Unavailable):
                        put(tenant, items("given up"))
            direct.put_records(tenant, records("last"))
            direct.put_artifacts(tenant, note("last"))
        finally:
            nodes.signal(FROZEN, signal.SIGCONT)
        eventually(lambda: writes_ended(nodes) >= before + 2)
        assert {direct.get_record(tenant, name).chunks[0].text for name in names} == {"last"}
        assert direct.get_artifact(tenant, "note").text == "last"
