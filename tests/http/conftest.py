import asyncio

import pytest
import uvloop

from efface.server import console
from efface.server.http import server as http
from efface.server.http.capacity import Capacity
from tests.http.wire import Recorder, Wire


def pytest_asyncio_loop_factories():
    return {"uvloop": uvloop.new_event_loop}


class Site:
    def __init__(self):
        self.service, self.server, self.wires = Recorder(), None, []

    async def start(self, tls=None, **capacity):
        capacity = Capacity(**{"drain_s": 0.1} | capacity)
        self.server = await http.serve(self.service, "127.0.0.1", 0, tls, console.pages(), capacity)

    async def connect(self, tls=None):
        if not self.server:
            await self.start()
        self.wires.append(Wire(*await asyncio.open_connection("127.0.0.1", self.server.port, ssl=tls)))
        return self.wires[-1]

    @property
    def running(self):
        """How many ordinary requests have begun and not ended."""
        server_state = self.server._server_state
        return server_state.capacity.requests - server_state.ordinary.requests

    async def ask(self, data):
        return await (await self.connect()).ask(data)


@pytest.fixture
async def site():
    """A server in front of a recording service. It starts on first use, unless the test starts it with options."""
    site = Site()
    yield site
    for wire in site.wires:
        wire.writer.transport.abort()
    await site.server.drain()
