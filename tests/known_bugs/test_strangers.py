"""Who is not, or no longer, part of the cluster is taken for part of it."""

import contextlib
import http.server
import threading

from efface.base.net.rpc import Address
from efface.base.tasks import attempt
from efface.client import Client, Refused, Unavailable
from efface.cluster.control.calls import Follow
from efface.node.local import LocalCluster
from tests.known_bugs.marks import known_bug
from tests.simulation.scripted import reach, simulated, within


@known_bug("lagging_node_accepts_removed_node")
@simulated(nodes=6)
async def test_a_node_that_has_missed_a_removal_gives_the_removed_node_nothing(shop):
    world = shop.world
    await shop.ask("remove_node", id="n6")
    await reach("n6 to be removed", lambda: world.etcd.state.nodes["n6"].state == "removed", 0.1)
    world.machines["n5"].kill()
    await reach("n6 to be withdrawn", lambda: "n6" in world.etcd.state.admissions.withdrawn)
    removed = world.machines["n6"].ends[Address("n6", "supervisor")]
    shop.lose("n1", "n2", "n3", "n4")
    world.machines["n5"].start()
    assert not await within(30, lambda: attempt(removed.call(Address("n5", "log"), Follow(0, 0), 1.0)))


@known_bug("token_goes_to_whoever_listens")
def test_a_client_gives_no_token_to_another_program_on_a_stopped_nodes_port(tmp_path):
    class Other(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            tokens.append(self.headers["Authorization"])
            self.send_error(404)

    tokens = []
    with contextlib.closing(LocalCluster(tmp_path / "cluster", 1)) as stopped:
        node = stopped.configs[0].me
        with http.server.HTTPServer((node.host, node.port), Other) as other, Client(stopped.client_toml) as client:
            threading.Thread(target=other.serve_forever, daemon=True).start()
            with contextlib.suppress(Refused, Unavailable):
                client.cluster()
            other.shutdown()
    assert not any(tokens)
