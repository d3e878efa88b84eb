"""Who is not, or no longer, part of the cluster is taken for part of it."""

import contextlib
import hashlib
import http.server
import threading

from msgspec.structs import replace

from efface.api import schemas as s
from efface.client import Client, Refused, Unavailable
from efface.cluster.control import commands as c
from efface.node.local import LocalCluster
from tests.known_bugs.marks import known_bug
from tests.known_bugs.test_tokens_and_trail import is_accepted
from tests.proxies import proxy
from tests.simulation.scripted import reach, simulated, within


@known_bug("removed_node_appends_to_outside_etcd")
@simulated(nodes=4, etcd_endpoints=["http://127.0.0.1:2379"])
async def test_a_token_that_a_removed_node_appends_to_an_outside_etcd_is_not_taken(shop):
    etcd, token = shop.world.etcd, s.IssuedToken("tok-removed", "of the removed node")
    await shop.ask("remove_node", id="n4")
    await reach("n4 to be withdrawn", lambda: "n4" in etcd.state.admissions.withdrawn)
    tip, added = (
        etcd.entries.tip,
        c.AddToken(token.id, hashlib.sha256(token.token.encode()).digest(), "admin", None, "admin"),
    )
    last = c.decode(etcd.entries.raw[-1])
    raw = c.encode(replace(last, position=tip.position + 1, previous=tip.link, commands=[added], proposals=()))
    etcd.entries.swap(tip, raw, c.link_of(raw))
    assert not await within(10, lambda: is_accepted(shop, token, "whoami"))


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
