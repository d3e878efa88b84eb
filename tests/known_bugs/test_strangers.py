"""Who is not, or no longer, part of the cluster is taken for part of it."""

import contextlib
import http.server
import threading

from efface.client import Client, Refused, Unavailable
from efface.node.local import LocalCluster
from tests.known_bugs.marks import known_bug
from tests.proxies import proxy


@known_bug("token_goes_to_whoever_listens")
def test_a_proxy_gives_no_token_to_another_program_on_a_stopped_nodes_port(tmp_path):
    class Other(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            tokens.append(self.headers["Authorization"])
            self.send_error(404)

    tokens = []
    with (
        LocalCluster(tmp_path / "cluster", 1) as nodes,
        proxy("nginx", nodes.urls[0], tmp_path) as front,
        Client(urls=[front.url], token=nodes.token) as client,
    ):
        client.cluster()
        nodes.stop(0)
        with http.server.HTTPServer(("127.0.0.1", nodes.configs[0].me.port), Other) as other:
            threading.Thread(target=other.serve_forever, daemon=True).start()
            with contextlib.suppress(Refused, Unavailable):
                client.cluster()
            other.shutdown()
    assert not any(tokens)
