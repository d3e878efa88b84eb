"""Writes through real proxies, which go on holding a request after its client has given up."""

import contextlib
import os
import shutil
import signal
import socket
import subprocess
import time

import pytest

from efface.client import Artifact, Chunk, Client, Parent, Record, Unavailable
from efface.client.session import Session
from efface.node.local import LocalCluster

NGINX = """
daemon off; master_process off; pid {folder}/pid; error_log {folder}/errors; events {{}}
http {{
    access_log off; client_body_temp_path {folder}; proxy_temp_path {folder};
    fastcgi_temp_path {folder}; uwsgi_temp_path {folder}; scgi_temp_path {folder};
    server {{ listen {address}; location / {{ proxy_pass http://{node}; proxy_ignore_client_abort on; }} }}
}}
"""
HAPROXY = """
global
    maxconn 64
listen efface
    mode http
    bind {address}
    timeout connect 60s
    timeout client 60s
    timeout server 60s
    server node {node}
"""
PROXIES = {"nginx": (NGINX, ["-e", "stderr", "-c"]), "haproxy": (HAPROXY, ["-db", "-f"])}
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
def proxy(request, tmp_path):
    """The URL of a proxy in front of the node that is frozen."""
    if not (binary := shutil.which(request.param, path=f"{os.environ['PATH']}:/usr/sbin")):
        pytest.skip(f"{request.param} is not installed")
    cluster, (template, options) = request.getfixturevalue("nodes"), PROXIES[request.param]
    address, node = cluster.reserve(), cluster.urls[FROZEN].removeprefix("http://")
    (config := tmp_path / "config").write_text(template.format(folder=tmp_path, address=address, node=node))

    def listens():
        assert process.poll() is None
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", int(address.partition(":")[2]))):
            return True

    with subprocess.Popen([binary, *options, config]) as process:
        try:
            eventually(listens)
            yield f"http://{address}"
        finally:
            process.kill()


def writes_ended(nodes):
    lines = (nodes._get(FROZEN, "/metrics") or b"").decode().splitlines()
    return sum(int(line.split()[-1]) for line in lines if 'operation="write_' in line)


def test_writes_that_a_proxy_held_for_a_frozen_node_do_not_undo_later_ones(proxy, nodes, tenant, monkeypatch):
    names = [f"r{number}" for number in range(8)]

    def records(text):
        return [Record(name, ["ada"], [Chunk(text, [1.0])]) for name in names]

    def note(text):
        return [Artifact("note", "note", [Parent(record="r0")], text=text)]

    nodes.wait_healthy()
    with (
        Client(nodes.client_toml, urls=[proxy], retry_s=0) as proxied,
        Client(nodes.client_toml, urls=nodes.urls[:1]) as direct,
    ):
        direct.put_tenant(tenant, shards=2)
        proxied.put_records(tenant, records("first"))
        proxied.put_artifacts(tenant, note("first"))
        before = writes_ended(nodes)
        nodes.signal(FROZEN, signal.SIGSTOP)
        try:
            with monkeypatch.context() as patch:
                patch.setitem(Session.call.__kwdefaults__, "patience_s", 0.5)
                for put, items in (proxied.put_records, records), (proxied.put_artifacts, note):
                    with pytest.raises(Unavailable):
                        put(tenant, items("given up"))
            direct.put_records(tenant, records("last"))
            direct.put_artifacts(tenant, note("last"))
        finally:
            nodes.signal(FROZEN, signal.SIGCONT)
        eventually(lambda: writes_ended(nodes) >= before + 2)
        assert {direct.get_record(tenant, name).chunks[0].text for name in names} == {"last"}
        assert direct.get_artifact(tenant, "note").text == "last"
