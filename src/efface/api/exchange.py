"""One request's way to its response: freshness round, token, role and tenant, decoding, the service, encoding.

The token is judged after the round, so a revocation that was acknowledged before the request arrived is seen. Whatever
goes wrong, the exchange ends with a response, and never with a 500.
"""

import asyncio
import logging
import traceback
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from types import CoroutineType
from typing import Any

import msgspec

from efface.api.capacity import Allowance
from efface.api.responses import Response, failure, head
from efface.api.router import Match
from efface.api.routes import HTML, JSON, PROMETHEUS, Call
from efface.api.service import Service
from efface.errors import Overloaded, Refused, Unavailable

log = logging.getLogger(__name__)

_encode = msgspec.json.Encoder().encode
_OK = {
    JSON: head(200, JSON),
    PROMETHEUS: head(200, PROMETHEUS),
    HTML: head(200, HTML, content_security_policy="default-src 'none'; style-src 'unsafe-inline'; sandbox"),
}
_NOT_FRESH = failure(503, "unavailable", "this node cannot reach a majority of the control nodes")
_NEW_TOKEN = failure(503, "unavailable", "this node has only just learnt of the token; send the request again")
_BROKEN = failure(503, "internal", "the node failed to answer; its log says where")
OVERLOADED = failure(429, "overloaded", "this node has too much to do; try again, on any node")


@dataclass(slots=True)
class Desk:
    """What all exchanges of a process share."""

    service: Service
    ordinary: Allowance
    urgent: Allowance
    replies: Counter[tuple[str, int]] = field(default_factory=Counter)  # by route name and status
    tasks: set[asyncio.Task[None]] = field(default_factory=set)


class Exchange(Call):
    __slots__ = ("_allowance", "_desk", "_done", "_reserved", "body", "head_only", "match", "response", "token")

    def __init__(self, desk: Desk, match: Match | Response, token: bytes, done: Callable[[], None]) -> None:
        self._desk, self.match, self.token, self._done = desk, match, token, done
        self.body: bytes | bytearray | None = b""  # None: it was left unread because of the token
        self.response: Response | None = None
        self.head_only = False
        self._reserved = 0
        self._allowance = desk.ordinary
        if type(match) is Match and match.route.urgent and self.is_permitted():
            self._allowance = desk.urgent

    def is_permitted(self) -> bool:
        """A first look at the token, by state that may be stale. It decides only what is spent on the request."""
        if not isinstance(self.match, Match):
            return False
        try:
            self.match.route.authorize(self._desk.service.grant(self.token), self.match.tenant)
        except (Refused, Unavailable):
            return False
        return True

    def reserve(self, size: int) -> bool:
        """Claims room for a body of this size in all, until `release`."""
        more = size - self._reserved
        if more > self._allowance.body_bytes:
            return False
        self._allowance.body_bytes -= more
        self._reserved = size
        return True

    def release(self) -> None:
        self._allowance.body_bytes += self._reserved
        self._reserved = 0

    def start(self) -> None:
        """Works out `response`, then calls `done`: perhaps before returning."""
        match = self.match
        self._allowance.requests -= 1
        if not isinstance(match, Match):
            self._finish(match)
        elif not match.route.fresh:
            self._run(True)
        elif self._allowance.requests < 0:
            self._finish(OVERLOADED)
        else:
            try:
                self._desk.service.when_fresh(self._run, self._allowance is self._desk.urgent)
            except Exception as error:
                self._finish(_response_to(error))

    def _run(self, fresh: bool) -> None:
        match: Match = self.match  # type: ignore[assignment]  # start() has checked
        route, service = match.route, self._desk.service
        if not fresh:
            self._finish(_NOT_FRESH)
            return
        try:
            if route.roles is not None:
                self.grant = route.authorize(service.grant(self.token), match.tenant)
            if self.body is None:
                response = _NEW_TOKEN
            else:
                self.tenant, self.id, self.request = match.tenant, match.id, match.decode(self.body)
                self.body = b""
                answer = route.act(service, self)
                if type(answer) is CoroutineType:
                    task = asyncio.create_task(self._wait(answer, route.media))
                    self._desk.tasks.add(task)
                    task.add_done_callback(self._desk.tasks.discard)
                    return
                response = _success(answer, route.media)
        except Exception as error:
            response = _response_to(error)
        self._finish(response)

    async def _wait(self, answer: Awaitable[Any], media: str) -> None:
        response = _BROKEN  # stands if the wait is cancelled
        try:
            response = _success(await answer, media)
        except Exception as error:
            response = _response_to(error)
        finally:
            self._finish(response)

    def _finish(self, response: Response) -> None:
        self.response = response
        self.request = None
        self._allowance.requests += 1
        if self._reserved:
            self.release()
        self._desk.replies[self.match.route.name if isinstance(self.match, Match) else "other", response.status] += 1
        self._done()


def _success(answer: Any, media: str) -> Response:
    if type(answer) is not bytes:
        answer = _encode(answer) if media is JSON else answer.encode()
    return Response(200, _OK[media], answer)


def _response_to(error: Exception) -> Response:
    if isinstance(error, Refused):
        return failure(error.status, error.code, error.message)
    if isinstance(error, Overloaded):
        return OVERLOADED
    if isinstance(error, Unavailable):
        return failure(503, "unavailable", str(error) or "no answer now; try again, on any node")
    # The exception's own text may quote an id or content, which must stay out of the log.
    frames = " < ".join(f"{f.filename}:{f.lineno}" for f in reversed(traceback.extract_tb(error.__traceback__)))
    log.error("a request failed with %s at %s", type(error).__name__, frames)
    return _BROKEN
