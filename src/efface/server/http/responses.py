"""HTTP responses as bytes. Every one forbids caching, since a cache outside the cluster is a copy beyond the gate."""

from http import HTTPStatus

import msgspec

from efface.api.requests import Ambiguous
from efface.api.routes import JSON
from efface.api.schemas import Failure, Problem

_HEADERS_OF_STATUS = {401: {"www_authenticate": "Bearer"}, 429: {"retry_after": "1"}, 503: {"retry_after": "1"}}


class Response(msgspec.Struct, frozen=True, gc=False):
    status: int
    head: bytes  # the status line and all headers but those of framing
    body: bytes


def head(status: int, media: str, **headers: str) -> bytes:
    """Header values are the server's own constants, never text from a request."""
    lines = [f"HTTP/1.1 {status} {HTTPStatus(status).phrase}", f"Content-Type: {media}", "Cache-Control: no-store"]
    lines += [f"{name.replace('_', '-').title()}: {value}" for name, value in headers.items()]
    return "".join(f"{line}\r\n" for line in lines).encode()


def ambiguous(refusal: Ambiguous) -> Response:
    body = msgspec.json.encode(Failure(Problem(refusal.code, refusal.message), refusal.matches))
    return Response(refusal.status, head(refusal.status, JSON), body)


def failure(status: int, code: str, message: str, **headers: str) -> Response:
    body = msgspec.json.encode(Failure(Problem(code, message)))
    return Response(status, head(status, JSON, **_HEADERS_OF_STATUS.get(status, {}), **headers), body)
