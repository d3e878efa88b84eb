"""From a request's method and URL to its route, and from its bytes to a typed request.

Paths are split before they are unescaped and are never normalised, so an id may hold `/` or be `..`. A proxy may not
be so careful, so a path may also have `-` for the tenant, with its name in the query.
"""

import re
from collections.abc import Mapping
from typing import Any
from urllib.parse import quote, unquote_to_bytes

import httptools
import msgspec

from efface.api import limits, outside, schemas
from efface.api.routes import ROUTES, Route
from efface.base.errors import Refused
from efface.base.strict_json import repeated_key
from efface.server.http.outline import check_outline, values_in
from efface.server.http.responses import Response, failure

SEARCH = next(route for route in ROUTES if route.body is schemas.Search)
_BAD_ESCAPE = re.compile(rb"%(?![0-9A-Fa-f]{2})")
_PATH_PARTS = max(route.path.count("/") for route in ROUTES) + 1
# These store no person and erase none, and must be fast.
_MAY_REPEAT_KEYS = (schemas.Search, schemas.CompleteJobs, outside.RowKeys)
_FEW_OBJECTS, _FEW_NUMBERS = 100_000, 1_000_000  # so many decode in about a tenth of a second
_KNOWN_TENANTS = 1 << 16
_MESSAGE_CHARS = 500  # msgspec quotes an unknown field's name, which may be huge


class Match(msgspec.Struct, frozen=True, gc=False):
    route: Route
    tenant: str
    id: str
    query: bytes
    decoder: msgspec.json.Decoder[Any] | None

    def decode(self, body: bytes | bytearray, vector: bytes = b"") -> Any:
        """The route's request: its body, its query or both, with a stream's `vector` as its own. Raises Refused."""
        try:
            query = self.route.query and msgspec.convert(_parameters(self.query), self.route.query, strict=False)
            if query and not self.decoder:
                return query
            if self.query and not query:
                raise Refused(400, "invalid_request", "this call takes no query parameters")
            if len(body) > limits.BODY_BRACKETS:
                _check_density(body, self.route.body)
            request = self.decoder and self.decoder.decode(body or b"{}")
            if body and self.decoder and self.route.body not in _MAY_REPEAT_KEYS:
                _check_keys(body)
            if vector and request:
                request.vector = vector
            return msgspec.structs.replace(request, **msgspec.to_builtins(query)) if query and request else request
        except msgspec.ValidationError as error:
            raise Refused(400, "invalid_request", str(error)[:_MESSAGE_CHARS]) from None
        except msgspec.DecodeError as error:
            raise Refused(400, "invalid_json", f"the body is not valid JSON: {error}") from None
        except UnicodeDecodeError:
            raise Refused(400, "invalid_json", "the body is not UTF-8") from None
        except RecursionError:
            raise Refused(400, "invalid_json", "the body is nested too deeply") from None


class Router:
    def __init__(self, pages: Mapping[str, Response]) -> None:
        self._pages = {path.encode(): page for path, page in pages.items()}
        self._decoders = {route: msgspec.json.Decoder(route.body) if route.body else None for route in ROUTES}
        self._routes: dict[tuple[bytes, ...], dict[bytes, Route]] = {}
        for route in ROUTES:
            shape = tuple(re.sub(rb"\{\w+\}", b"{}", route.path.encode()).split(b"/"))
            self._routes.setdefault(shape, {})[route.method.encode()] = route
        self._before_ids = {shape[:at] for shape in self._routes for at, part in enumerate(shape) if part == b"{}"}
        self._searches: dict[bytes, Match] = {}

    def search_of(self, tenant: bytes) -> Match | Response:
        """For a search on a stream, which names only its tenant."""
        if known := self._searches.get(tenant):
            return known
        path = SEARCH.path.format(tenant=quote(tenant[: limits.ID_BYTES * 2], safe=""))
        if isinstance(match := self.find(b"POST", path.encode()), Match):
            if len(self._searches) >= _KNOWN_TENANTS:
                self._searches.clear()
            self._searches[tenant] = match
        return match

    def find(self, method: bytes, url: bytes) -> Match | Response:
        """The route to run, or else the response: a fixed page or a refusal."""
        try:
            return self._find(b"GET" if method == b"HEAD" else method, url)
        except Refused as refusal:
            return failure(refusal.status, refusal.code, refusal.message)

    def _find(self, method: bytes, url: bytes) -> Match | Response:
        try:
            parts = httptools.parse_url(url)
        except httptools.HttpParserInvalidURLError:
            raise Refused(400, "invalid_url", "the URL cannot be parsed") from None
        if b"#" in url:
            raise Refused(400, "invalid_url", "a `#` in a URL must be percent-encoded")
        path = parts.path or b"/"
        if path in self._pages:
            return self._pages[path] if method == b"GET" else _wrong_method([b"GET"])
        shape: tuple[bytes, ...] = ()
        ids = []
        for part in path.split(b"/", _PATH_PARTS):
            if shape in self._before_ids:
                ids.append(part)
                part = b"{}"
            shape += (part,)
        if not (methods := self._routes.get(shape)):
            raise Refused(404, "no_such_path", "no endpoint has this path; /openapi.json lists them")
        if not (route := methods.get(method)):
            return _wrong_method(list(methods))
        tenant, query = _tenant(ids.pop(0), parts.query or b"") if "{tenant}" in route.path else ("", parts.query)
        return Match(route, tenant, _id("id", ids[0]) if ids else "", query or b"", self._decoders[route])


def _tenant(segment: bytes, query: bytes) -> tuple[str, bytes]:
    """The tenant's name, and the rest of the query."""
    if segment == b"-":
        pairs = query.split(b"&")
        for at, pair in enumerate(pairs):
            if pair.startswith(b"tenant="):
                segment, query = pairs.pop(at).removeprefix(b"tenant=").replace(b"+", b" "), b"&".join(pairs)
                break
    return _id("tenant", segment), query


def _check_keys(body: bytes | bytearray) -> None:
    if (key := repeated_key(body)) is not None:
        raise Refused(400, "repeated_key", f"the key `{key[:_MESSAGE_CHARS]}` is given twice in one object")


def check_counts(commas: int, brackets: int) -> None:
    if commas > limits.BODY_COMMAS or brackets > limits.BODY_BRACKETS:
        excess = f"more than {limits.BODY_COMMAS} commas or {limits.BODY_BRACKETS} opening brackets"
        raise Refused(413, "too_large", f"the body has {excess}; send smaller batches")


def _check_density(body: bytes | bytearray, kind: Any) -> None:
    commas, brackets = values_in(body)
    check_counts(commas, brackets)
    if commas > _FEW_NUMBERS or brackets + body.count(b":") > _FEW_OBJECTS:
        check_outline(body, kind)


def _wrong_method(allowed: list[bytes]) -> Response:
    names = b", ".join(allowed + [b"HEAD"] * (b"GET" in allowed)).decode()
    return failure(405, "wrong_method", f"this path takes {names}", allow=names)


def _id(name: str, escaped: bytes) -> str:
    text = _unescape(escaped)
    if not 0 < len(text.encode()) <= limits.ID_BYTES:
        raise Refused(400, "invalid_request", f"the {name} in the path must be 1 to {limits.ID_BYTES} bytes")
    return text


def _parameters(query: bytes) -> dict[str, str]:
    """An empty value is refused: dropping it would drop a filter."""
    parameters: dict[str, str] = {}
    for pair in filter(None, query.replace(b"+", b" ").split(b"&")):
        name, _, value = map(_unescape, pair.partition(b"="))
        if name in parameters:
            raise Refused(400, "invalid_request", f"the parameter `{name[:_MESSAGE_CHARS]}` is given twice")
        if not value and name != "cursor":
            raise Refused(400, "invalid_request", f"the parameter `{name[:_MESSAGE_CHARS]}` is empty")
        parameters[name] = value
    if parameters.get("cursor") == "":  # the first page
        del parameters["cursor"]
    return parameters


def _unescape(escaped: bytes) -> str:
    if _BAD_ESCAPE.search(escaped):
        raise Refused(400, "invalid_url", "a `%` in the URL is not followed by two hex digits")
    try:
        return unquote_to_bytes(escaped).decode()
    except UnicodeDecodeError:
        raise Refused(400, "invalid_url", "the URL is not percent-encoded UTF-8") from None
