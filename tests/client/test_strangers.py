"""Another program listens on a stopped node's port, with TLS off as it is by default on loopback."""

import contextlib
import http.client
import json
import socket
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from efface.api import node_proof
from efface.base.config.settings import ConfigError
from efface.client import Client, Record, Refused, Unavailable
from efface.node.local import LocalCluster
from tests.proxies import proxy

NO_SUCH_PATH = 404, {"error": {"code": "no_such_path", "message": "no endpoint has this path"}}
STARTING = 503, {"error": {"code": "unavailable", "message": "this node is starting"}}
LIES = {
    "a web server": (404, {}),
    "a made-up proof": (200, {"direct": True, "proof": "é" * 64}),
    "a refusal of the token": (401, {"error": {"code": "unauthorized", "message": "no"}}),
    "an endless reply": (200, {"proof": "0" * (1 << 20)}),
    "a living node's answer": None,
}


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("strangers") / "cluster", 3) as cluster:
        cluster.stop(2)
        yield cluster


@contextlib.contextmanager
def listener(nodes, port, lie=None, version="HTTP/1.1", later=None, tls=None):
    """It relays to n1, but answers a challenge with `lie` and the rest with `later`. Gives its URL and calls."""

    class Handler(BaseHTTPRequestHandler):
        protocol_version = version

        def do_GET(self):
            body = self.rfile.read(int(self.headers["content-length"] or 0))
            calls.append((self.path.partition("?")[0], self.headers["authorization"], body))
            if own := lie if self.path.startswith(node_proof.PATH) else later:
                status, reply = own[0], json.dumps(own[1]).encode()
            else:
                with contextlib.closing(http.client.HTTPConnection(nodes.urls[0].removeprefix("http://"))) as node:
                    node.request(self.command, self.path, body, dict(self.headers))
                    status, reply = (response := node.getresponse()).status, response.read()
            with contextlib.suppress(ConnectionError):
                self.wfile.write(
                    b"%b %d X\r\ncontent-length: %d\r\n\r\n%b" % (version.encode(), status, len(reply), reply)
                )

        do_POST = do_GET

    calls = []
    with ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", calls
        finally:
            server.shutdown()


@pytest.mark.parametrize("lie", LIES)
def test_a_client_gives_no_token_to_another_program_on_a_stopped_nodes_port(nodes, connect, tenant, lie):
    with listener(nodes, nodes.configs[2].me.port, LIES[lie]) as (url, calls):
        alone = connect(urls=[url], token=nodes.token, retry_s=0)
        with pytest.raises((Refused, Unavailable)):
            alone.put_records(tenant, [Record("r", ["ada"], "text")])
        with pytest.raises((ConfigError, Refused, Unavailable)):
            alone.recover_token(nodes.folder / "recovery.key", ["n1"])
        for _ in range(6):  # each begins at any node
            assert connect(nodes.client_toml).search(tenant, "text").hits == []
    assert set(calls) == {(node_proof.PATH, None, b"")}


def test_a_wrong_token_is_refused_though_a_node_is_down(nodes, connect):
    with pytest.raises(Refused) as refusal:
        connect(nodes.client_toml, token="wrong").cluster()
    assert refusal.value.status == 401


@pytest.mark.parametrize("reply", [(502, "Bad Gateway"), STARTING], ids=["a dead node's proxy", "a starting node"])
def test_a_wrong_token_is_refused_though_one_url_answers_with_an_outage(nodes, connect, reply):
    with listener(nodes, 0, reply) as (url, _):
        client = connect(urls=[url, nodes.urls[0]], token="wrong", retry_s=2)
        for _ in range(3):
            with pytest.raises(Refused, match="valid token"):
                client.cluster()


@pytest.mark.parametrize(
    ("reply", "refusing", "raised"),
    [
        pytest.param((502, "Bad Gateway"), 1, Refused, id="a proxy whose node has died since its proof"),
        pytest.param(STARTING, 2, Refused, id="a node that has missed the revocation"),
        pytest.param(STARTING, 1, Unavailable, id="a node's word against what may be a stranger's"),
    ],
)
def test_a_token_is_refused_if_more_refuse_it_than_know_it(nodes, connect, reply, refusing, raised):
    with contextlib.ExitStack() as stack:
        listeners = [listener(nodes, 0, LIES["a refusal of the token"]) for _ in range(refusing)]
        urls = [stack.enter_context(each)[0] for each in (*listeners, listener(nodes, 0, later=reply))]
        with pytest.raises(raised):
            connect(urls=urls, token=nodes.token, retry_s=1).cluster()


def test_a_listener_that_says_nothing_gets_only_the_challenge(connect, monkeypatch):
    monkeypatch.setattr("efface.client.transport.CONNECT_TIMEOUT_S", 1.0)
    with socket.create_server(("127.0.0.1", 0)) as server:
        with pytest.raises(Unavailable, match="timed out"):
            connect(urls=[f"http://127.0.0.1:{server.getsockname()[1]}"], token="secret", retry_s=0).cluster()
        with server.accept()[0] as connection:
            assert (sent := connection.recv(1 << 16)).count(b"HTTP/1.1") == 1 and b"secret" not in sent


@pytest.mark.parametrize("version", ["HTTP/1.0", "HTTP/1.1"])
def test_a_proxy_on_a_port_of_its_own_is_used_whether_or_not_it_keeps_connections(nodes, connect, version):
    with listener(nodes, 0, version=version) as (url, _):
        assert len(connect(urls=[url], token=nodes.token).cluster().nodes) == 3


def test_what_answers_as_an_earlier_release_gets_no_token(nodes, connect):
    with listener(nodes, 0, NO_SUCH_PATH) as (url, calls), pytest.raises(Unavailable, match="upgrade it first"):
        connect(urls=[url], token=nodes.token, retry_s=0).cluster()
    assert set(calls) == {(node_proof.PATH, None, b"")}


@pytest.mark.parametrize("verifies", [False, True])
def test_with_tls_only_a_proxy_that_verifies_the_node_keeps_its_token_from_another_program(tmp_path, verifies):
    LocalCluster(tmp_path / "other", 1, tls=True).close()
    others = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    others.load_cert_chain(tmp_path / "other/n1/node.pem", tmp_path / "other/n1/node.key")
    verifying = f"proxy_ssl_verify on; proxy_ssl_name localhost; proxy_ssl_trusted_certificate {tmp_path}/own/ca.pem;"
    with (
        LocalCluster(tmp_path / "own", 1, tls=True) as own,
        proxy("nginx", own.urls[0], tmp_path, verifying * verifies) as front,
        Client(urls=[front.url], token=own.token, retry_s=1) as client,
    ):
        client.cluster()
        own.stop(0)
        stranger = listener(own, own.configs[0].me.port, NO_SUCH_PATH, later=NO_SUCH_PATH, tls=others)
        with stranger as (_, calls), pytest.raises((Refused, Unavailable)):
            client.cluster()
    assert any(token for _, token, _ in calls) != verifies
