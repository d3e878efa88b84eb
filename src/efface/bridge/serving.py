"""The bridge's HTTP server, and what both tools' routes share."""

import hmac
import logging
import re
import ssl
from typing import NoReturn, Protocol, TypeVar
from urllib.parse import urlsplit

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from efface.api.requests import DataArtifact, DataRecord
from efface.base.config.settings import ConfigError, Member
from efface.base.errors import Refused, Unavailable
from efface.base.strict_json import repeated_key
from efface.bridge.cases import Case
from efface.bridge.relay import Relay, Tool

T = TypeVar("T")

BODY_BYTES = 64 << 10
_PLAIN_URL = re.compile(r"https?://[A-Za-z0-9.:\[\]_-]+(/[A-Za-z0-9._~%/-]*)?")

log = logging.getLogger(__name__)


class Served(Tool, Protocol):
    public_paths: tuple[str, ...]

    def routes(self) -> list[web.RouteDef]: ...

    def refusal(self, refused: Refused) -> web.Response: ...


def is_loopback(host: str) -> bool:
    return Member("", host, 0).is_loopback


def checked_url(url: str) -> str:
    """One that the operator gives."""
    try:
        parts = urlsplit(url)
        is_plain = bool(_PLAIN_URL.fullmatch(url) and parts.hostname and parts.port != 0)
    except ValueError:
        is_plain = False
    if not is_plain:
        raise ConfigError("give each URL as https://host/path, with no user, query or fragment")
    if parts.scheme != "https" and not is_loopback(parts.hostname or ""):
        raise ConfigError(f"{url} is on another machine, so it must use https")
    return url


async def body_of(request: web.Request, shape: type[T]) -> T:
    try:
        text = (await request.read()).decode()
        body = msgspec.json.decode(text, type=shape)
    except web.HTTPRequestEntityTooLarge:
        raise Refused(413, "too_large", f"a body has at most {BODY_BYTES} bytes") from None
    except (UnicodeDecodeError, RecursionError):
        raise Refused(400, "bad_request", "the body is not UTF-8, or is nested too deeply") from None
    except msgspec.DecodeError as error:
        raise Refused(400, "bad_request", str(error)) from None
    if repeated_key(text) is not None:
        raise Refused(400, "bad_request", "the body gives a key twice")
    return body


async def send_data(request: web.Request, relay: Relay, case: Case) -> web.StreamResponse:
    """Her data, as the cluster has it now. It is one JSON document, so a part cannot pass for the whole."""
    response = web.StreamResponse(headers={"Content-Type": "application/json", "Cache-Control": "no-store"})
    cursor, withheld, comma = None, 0, b""
    try:
        page = await relay.client.request_data_page(case.filed_as or case.id)
    except Refused as refusal:
        if refusal.code != "unknown_request" or not relay.cases.is_confirmed(case, "unmatched"):
            raise
        return web.json_response({"rows": []})
    await response.prepare(request)
    try:
        await response.write(b'{"rows":[')
        while True:
            items: list[DataRecord | DataArtifact] = [*page.records, *page.artifacts]
            withheld += sum(item.shared for item in items)
            rows = [_row(item) for item in items if not item.shared]
            if (cursor := page.next) is None and withheld:
                rows.append({"kind": "withheld", "text": f"Left out, since they concern other people too: {withheld}"})
            if rows:
                await response.write(comma + msgspec.json.encode(rows)[1:-1])
                comma = b","
            if cursor is None:
                break
            page = await relay.client.request_data_page(case.filed_as or case.id, cursor)
        await response.write_eof(b"]}")
    except (Refused, Unavailable, ConnectionError) as error:
        log.warning("%s: its data broke off: %s", case.id, error)
        if request.transport:
            request.transport.abort()
    return response


def _row(item: DataRecord | DataArtifact) -> dict[str, str]:
    """Flat, since Fides drops the fields that its dataset does not name."""
    row = {"tenant": item.tenant, "id": item.id, "meta": msgspec.json.encode(item.meta).decode()}
    if isinstance(item, DataArtifact):
        return row | {"kind": "artifact", "text": item.text}
    return row | {"kind": "record", "text": "\n".join([*(chunk.text for chunk in item.chunks), *item.suggest])}


async def serve(relay: Relay, tool: Served, secret: str, host: str, port: int, tls: ssl.SSLContext | None) -> NoReturn:
    @web.middleware
    async def guard(request: web.Request, handler: Handler) -> web.StreamResponse:
        scheme, _, given = request.headers.get("Authorization", "").partition(" ")
        is_known = scheme.lower() == "bearer" and given.isascii() and hmac.compare_digest(given, secret)
        if not is_known and request.path not in tool.public_paths:
            return tool.refusal(Refused(401, "unauthorized", "give the bridge's secret as a bearer token"))
        try:
            return await handler(request)
        except (Refused, Unavailable) as error:
            if isinstance(error, Refused) and error.status not in (401, 403) and error.code != "not_upgraded":
                return tool.refusal(error)
            log.warning("the cluster did not serve the bridge: %s", error)
            return tool.refusal(Refused(503, "unavailable", "the cluster cannot serve the bridge; send it again"))

    application = web.Application(middlewares=[guard], client_max_size=BODY_BYTES)
    application.add_routes(tool.routes())
    runner = web.AppRunner(application, access_log=None, auto_decompress=False)
    await runner.setup()
    try:
        await web.TCPSite(runner, host, port, ssl_context=tls).start()
        log.info("listening on %s, port %d", host, runner.addresses[0][1])
        await relay.run(tool)
    finally:
        await runner.cleanup()
