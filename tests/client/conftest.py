"""Scripted HTTP nodes, for the failures that a real cluster cannot be made to show on cue."""

import asyncio
import contextlib
import inspect
import json
import threading
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest

from efface import AsyncClient, Client
from tests.fakes.proofs import proof_for


@dataclass
class Request:
    method: str
    path: str
    body: Any


class ScriptedNode(ThreadingHTTPServer):
    """`answer(request)` gives (status, JSON), raw bytes to send before hanging up, or None to stay silent.

    Probes and challenges are answered, and not listed among the requests. A `frozen` node has stopped just
    after each connection's challenge, and answers nothing else.
    """

    def __init__(self, answer: Callable[[Request], Any], *tokens: str) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.answer, self.tokens = answer, tokens
        self.requests: list[Request] = []
        self.connections = self.probes = 0
        self.frozen, self.ready = False, True
        self.url = f"http://127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, args=(0.01,), daemon=True).start()

    def stop(self) -> None:
        self.shutdown()
        self.server_close()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: ScriptedNode

    def setup(self) -> None:
        super().setup()
        self.server.connections += 1

    def handle(self) -> None:
        with contextlib.suppress(ConnectionResetError):  # the client gave the call up
            super().handle()

    def do_GET(self) -> None:
        body = self.rfile.read(int(self.headers["content-length"]))
        request = Request(self.command, self.path, json.loads(body or "null"))
        if (proof := proof_for(self.path, self.server.tokens)) and not self.server.frozen:
            answer = 200, proof
        elif proof or self.path == "/readyz":
            self.server.probes += 1
            answer = None if self.server.frozen else (200 if self.server.ready else 503, {})
        else:
            self.server.requests.append(request)
            answer = None if self.server.frozen else self.server.answer(request)
        if isinstance(answer, bytes):
            self.wfile.write(answer)
            self.close_connection = True
        elif answer is not None:
            reply = json.dumps(answer[1]).encode()
            self.wfile.write(b"HTTP/1.1 %d X\r\ncontent-length: %d\r\n\r\n%b" % (answer[0], len(reply), reply))

    do_POST = do_PUT = do_DELETE = do_GET


@pytest.fixture
def node() -> Iterator[Callable[..., ScriptedNode]]:
    nodes: list[ScriptedNode] = []

    def start(answer: Callable[[Request], Any], *tokens: str) -> ScriptedNode:
        nodes.append(ScriptedNode(answer, *tokens))
        return nodes[-1]

    yield start
    for started in nodes:
        started.stop()


class Awaited:
    """An AsyncClient behind Client's interface, so that one test covers both."""

    def __init__(self, inner: Any, runner: asyncio.Runner) -> None:
        self._inner, self._runner = inner, runner

    def __getattr__(self, name: str) -> Any:
        attribute = getattr(self._inner, name)
        if not callable(attribute):
            return attribute

        async def call(*args: Any, **kwargs: Any) -> Any:
            started = attribute(*args, **kwargs)
            if inspect.isasyncgen(started):
                return [item async for item in started]
            return Awaited(await started, self._runner) if name == "erase" else await started

        return lambda *args, **kwargs: self._runner.run(call(*args, **kwargs))


@pytest.fixture(params=["blocking", "asyncio"])
def connect(request: pytest.FixtureRequest) -> Iterator[Callable[..., Any]]:
    clients = []
    with asyncio.Runner() as runner:

        def make(*args: Any, **kwargs: Any) -> Any:
            blocking = request.param == "blocking"
            clients.append(Client(*args, **kwargs) if blocking else Awaited(AsyncClient(*args, **kwargs), runner))
            return clients[-1]

        yield make
        for client in clients:
            client.close()


@pytest.fixture
def tenant() -> str:
    return f"client-{uuid.uuid4().hex}"
