"""Calls to etcd's JSON gateway, and how to get an answer while some members are dead or frozen.

On that wire bytes are base64, 64-bit numbers are strings, and a field that holds its default is left out.
"""

import asyncio
import ssl
from collections import defaultdict
from collections.abc import AsyncGenerator, Callable, Coroutine, Sequence
from typing import Any, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from efface.base.errors import Unavailable

T = TypeVar("T")

CONNECTIONS_PER_MEMBER = 32
DIAL_S = 5.0


class Header(Struct):
    member_id: str = ""
    revision: int = 0


class Answer(Struct, kw_only=True):
    header: Header


class TooLarge(Unavailable):
    """The gateway passes on no answer of more than 4 MiB."""


class _Dialler(aiohttp.TCPConnector):
    """Opens one connection to a member at a time, and finishes it even if whoever wanted it has gone.

    On busy cores a TLS handshake outlasts its request. Dropped with it, none would end, and each try would add one.
    """

    def __init__(self, tls: ssl.SSLContext) -> None:
        super().__init__(ssl=tls, limit=0, limit_per_host=CONNECTIONS_PER_MEMBER, keepalive_timeout=120)
        self._turns: defaultdict[tuple[str, int | None], asyncio.Lock] = defaultdict(asyncio.Lock)

    async def connect(
        self, req: aiohttp.ClientRequest, traces: list[Any], timeout: aiohttp.ClientTimeout
    ) -> aiohttp.connector.Connection:
        turn = self._turns[req.host, req.port]
        await turn.acquire()
        dialling = asyncio.ensure_future(super().connect(req, traces, aiohttp.ClientTimeout(connect=DIAL_S)))
        dialling.add_done_callback(lambda _: turn.release())
        try:
            return await asyncio.shield(dialling)
        except asyncio.CancelledError:
            dialling.add_done_callback(_give_back)
            raise


def _give_back(dialling: asyncio.Future[aiohttp.connector.Connection]) -> None:
    if not dialling.cancelled() and not dialling.exception():
        dialling.result().release()


class Gateway:
    def __init__(self, tls: ssl.SSLContext) -> None:
        self._session = aiohttp.ClientSession(
            connector=_Dialler(tls),
            timeout=aiohttp.ClientTimeout(),
            cookie_jar=aiohttp.DummyCookieJar(),
            skip_auto_headers=("Accept-Encoding", "User-Agent"),
        )

    async def post(self, url: str, path: str, request: dict[str, Any], kind: type[T], timeout_s: float) -> T:
        """Asks one member. Every failure is Unavailable."""
        return await self._ask("POST", url, f"v3/{path}", msgspec.json.encode(request), kind, timeout_s)

    async def get(self, url: str, path: str, kind: type[T], timeout_s: float) -> T:
        return await self._ask("GET", url, path, None, kind, timeout_s)

    async def _ask(self, method: str, url: str, path: str, data: bytes | None, kind: type[T], timeout_s: float) -> T:
        try:
            async with (
                asyncio.timeout(timeout_s),
                self._session.request(method, f"{url}/{path}", data=data) as response,
            ):
                body = await response.read()
            if response.status != 200:
                failure = TooLarge if b"message larger than max" in body else Unavailable
                raise failure(f"etcd at {url} answered {response.status}: {body[:160]!r}")
            return msgspec.json.decode(body, type=kind, strict=False)
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise _no_answer(url, error) from error

    async def stream(self, url: str, path: str, request: dict[str, Any], kind: type[T]) -> AsyncGenerator[T, None]:
        """Yields one member's messages for as long as it sends them."""
        try:
            async with self._session.post(f"{url}/v3/{path}", data=msgspec.json.encode(request)) as response:
                partial = bytearray()
                async for received in response.content.iter_any():
                    *ends, rest = received.split(b"\n")
                    for end in ends:
                        yield msgspec.json.decode(partial + end, type=kind, strict=False)
                        partial.clear()
                    partial += rest
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise _no_answer(url, error) from error

    async def close(self) -> None:
        await self._session.close()


class Hedging:
    """Asks the members in turn, and takes the first answer. It waits longer for each when answers have been slow.

    A fixed wait turns slowness into collapse: every request is then sent many times, and each copy slows the rest.
    """

    def __init__(self) -> None:
        self._slowness_s = 0.0

    async def first_answer(
        self, urls: Sequence[str], ask: Callable[[str], Coroutine[Any, Any, T]], hedge_s: float, timeout_s: float
    ) -> tuple[str, T]:
        """Returns the answer and who gave it. `ask` must be safe to repeat.

        The next member is asked at once after a failure, and after at least `hedge_s` of silence. Earlier requests
        stay open.
        """
        loop = asyncio.get_running_loop()
        deadline, hedge_s = loop.time() + timeout_s, min(max(hedge_s, 2 * self._slowness_s), timeout_s / 2)
        waiting: dict[asyncio.Task[T], tuple[str, float]] = {}
        untried = list(urls)
        failure: BaseException = Unavailable("no etcd member answered in time")
        try:
            while (untried or waiting) and (left_s := deadline - loop.time()) > 0:
                if untried:
                    url = untried.pop(0)
                    waiting[loop.create_task(ask(url))] = url, loop.time()
                patience_s = min(hedge_s, left_s) if untried else left_s
                done, _ = await asyncio.wait(waiting, timeout=patience_s, return_when=asyncio.FIRST_COMPLETED)
                for task in done:
                    url, asked_s = waiting.pop(task)
                    try:
                        answer = task.result()
                    except Unavailable as error:
                        failure = error
                        untried = [other for other in untried if other != url]
                    else:  # only this copy's time counts, so an election teaches nothing
                        self._slowness_s = (self._slowness_s + loop.time() - asked_s) / 2
                        return url, answer
            if waiting:
                self._slowness_s = 2 * hedge_s
            raise failure
        finally:
            abandon(list(waiting))


def abandon(tasks: Sequence[asyncio.Task[Any]]) -> None:
    """Ends requests whose answers, or failures, no longer matter."""
    for task in tasks:
        task.cancel()
        task.add_done_callback(lambda ended: ended.cancelled() or ended.exception())


def _no_answer(url: str, error: Exception) -> Unavailable:
    return Unavailable(f"no answer from etcd at {url}: {str(error) or type(error).__name__}")
