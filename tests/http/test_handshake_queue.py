"""New TLS connections that have piled up while the process stood still."""

import socket
import ssl

from efface.base.config.layout import init_cluster
from efface.base.config.pki import public_context
from efface.server.http.handshake_queue import HandshakeQueue
from tests.http.wire import search, until


async def test_those_that_were_given_up_cost_no_handshake_and_the_newest_of_the_rest_go_first(
    site, tmp_path, monkeypatch
):
    (config,) = init_cluster(tmp_path / "c", ["127.0.0.1:27000"], 1, {})
    greeted, shake_hands = [], HandshakeQueue._shake_hands

    def noting(handshake_queue, client):
        greeted.append(client.getpeername())
        return shake_hands(handshake_queue, client)

    monkeypatch.setattr(HandshakeQueue, "_shake_hands", noting)
    await site.start(tls=public_context(config.folder), waiting_handshakes=40)
    clients = [socket.create_connection(("127.0.0.1", site.server.port)) for _ in range(50)]  # the loop stands still
    waiting = [client.getsockname() for client in clients[10::2]]
    for client in clients[1::2]:
        client.close()
    await until(lambda: len(greeted) == len(waiting))
    assert greeted == waiting[::-1]
    assert clients[0].recv(1) == b""  # beyond the bound
    wire = await site.connect(ssl.create_default_context(cafile=config.folder / "ca.pem"))
    assert (await wire.ask(search())).status == 200
    for client in clients:
        client.close()
