"""Sends ready-made searches through the Python client's session, which chooses the nodes, hedges and retries."""

import asyncio
import time
from collections.abc import Sequence

import msgspec

from efface.base.errors import Refused, Unavailable
from efface.bench.connections import TIME_OUT_S, TIMED_OUT, Call, Settle
from efface.client.access import Node
from efface.client.attempts import READ_PATIENCE_S
from efface.client.encoding import tenant_path
from efface.client.session import Session
from efface.client.transport import AsyncioTransport


class ClientPool:
    def __init__(self, nodes: Sequence[Node], _routes: Sequence[Sequence[int]], settle: Settle) -> None:
        self._transport, self._settle = AsyncioTransport(), settle
        self._session = Session(nodes, self._transport, TIME_OUT_S)
        self._searches: set[asyncio.Task[None]] = set()

    def keep_connected(self, _: Sequence[int]) -> list[asyncio.Task[None]]:
        return [asyncio.create_task(self._close_when_cancelled())]

    def send(self, call: Call) -> None:
        call.sent = time.monotonic()
        self._searches.add(search := asyncio.create_task(self._search(call)))
        search.add_done_callback(self._searches.discard)

    def sweep(self) -> None:
        """Each search keeps its own time limit."""

    async def _search(self, call: Call) -> None:
        path = tenant_path(tenant := call.request.tenant.decode(), "/search")
        try:
            async with asyncio.timeout(TIME_OUT_S):
                reply = await self._session.call(
                    b"POST", path, msgspec.Raw, call.request, tenant=tenant, lane="read", patience_s=READ_PATIENCE_S
                )
        except TimeoutError:
            self._settle(call, TIMED_OUT, b"")
        except Refused as refusal:
            self._settle(call, refusal.status, refusal.message.encode())
        except Unavailable as failure:
            self._settle(call, 503, str(failure).encode())
        else:
            self._settle(call, 200, bytes(reply))

    async def _close_when_cancelled(self) -> None:
        try:
            await asyncio.Event().wait()
        finally:
            self._transport.close()
