"""From a request's method and URL to its route, and from its bytes to a typed request.

Paths are split before they are unescaped and are never normalised, so an id may hold `/` or be `..`.
"""

import re
from collections.abc import Mapping
from typing import Any
from urllib.parse import unquote_to_bytes

import httptools
import msgspec

from efface.api import limits
from efface.api.responses import Response, failure
from efface.api.routes import ROUTES, Route
from efface.errors import Refused

_BAD_ESCAPE = re.compile(rb"%(?![0-9A-Fa-f]{2})")
_REMEMBERED_URLS = 1 << 16
_REMEMBERED_URL_BYTES = 256
_MESSAGE_CHARS = 500  # msgspec quotes an unknown field's name, which may be huge


class Match(msgspec.Struct, frozen=True, gc=False):
    route: Route
    tenant: str
    id: str
    query: bytes
    decoder: msgspec.json.Decoder[Any] | None

    def decode(self, body: bytes | bytearray) -> Any:
        """The route's request: its body or its query. Raises Refused."""
        try:
            if self.route.query:
                return msgspec.convert(_parameters(self.query), self.route.query, strict=False)
            if self.query:
                raise Refused(400, "invalid_request", "this call takes no query parameters")
            if len(body) > limits.BODY_VALUES and body.count(b",") + body.count(b"[") > limits.BODY_VALUES:
                raise Refused(413, "too_large", f"the body holds more than {limits.BODY_VALUES} values")
            return self.decoder and self.decoder.decode(body or b"{}")
        except msgspec.ValidationError as error:
            raise Refused(400, "invalid_request", str(error)[:_MESSAGE_CHARS]) from None
        except msgspec.DecodeError as error:
            raise Refused(400, "invalid_json", str(error)) from None
        except UnicodeDecodeError:
            raise Refused(400, "invalid_json", "the body is not UTF-8") from None
        except RecursionError:
            raise Refused(400, "invalid_json", "the body is nested too deeply") from None


class Router:
    def __init__(self, pages: Mapping[str, Response]) -> None:
        self._pages = {path.encode(): page for path, page in pages.items()}
        self._decoders = {route: route.body and msgspec.json.Decoder(route.body) for route in ROUTES}
        paths: dict[str, dict[bytes, Route]] = {}
        for route in ROUTES:
            paths.setdefault(route.path, {})[route.method.encode()] = route
        self._patterns = [
            (re.compile(re.sub(r"\{(\w+)\}", r"(?P<\1>[^/]*)", path).encode()), methods)
            for path, methods in paths.items()
        ]
        self._posts: dict[bytes, Match] = {}

    def find(self, method: bytes, url: bytes) -> Match | Response:
        """The route to run, or else the response: a fixed page or a refusal."""
        if method == b"POST" and (known := self._posts.get(url)):
            return known
        try:
            found = self._find(b"GET" if method == b"HEAD" else method, url)
        except Refused as refusal:
            return failure(refusal.status, refusal.code, refusal.message)
        # The URL of a POST names no person or record, so keeping it keeps nothing that an erasure must reach.
        if method == b"POST" and isinstance(found, Match) and not found.query and len(url) <= _REMEMBERED_URL_BYTES:
            if len(self._posts) >= _REMEMBERED_URLS:
                self._posts.clear()
            self._posts[url] = found
        return found

    def _find(self, method: bytes, url: bytes) -> Match | Response:
        try:
            parts = httptools.parse_url(url)
        except httptools.HttpParserInvalidURLError:
            raise Refused(400, "invalid_url", "the URL cannot be parsed") from None
        if parts.fragment is not None:
            raise Refused(400, "invalid_url", "a `#` in a URL must be percent-encoded")
        path = parts.path or b"/"
        if path in self._pages:
            return self._pages[path] if method == b"GET" else _wrong_method([b"GET"])
        for pattern, methods in self._patterns:
            if found := pattern.fullmatch(path):
                if not (route := methods.get(method)):
                    return _wrong_method(list(methods))
                ids = {name: _id(name, text) for name, text in found.groupdict().items()}
                return Match(route, ids.get("tenant", ""), ids.get("id", ""), parts.query or b"", self._decoders[route])
        raise Refused(404, "no_such_path", "no endpoint has this path; /openapi.json lists them")


def _wrong_method(allowed: list[bytes]) -> Response:
    names = b", ".join(allowed + [b"HEAD"] * (b"GET" in allowed)).decode()
    return failure(405, "wrong_method", f"this path takes {names}", allow=names)


def _id(name: str, escaped: bytes) -> str:
    text = _unescape(escaped)
    if not 0 < len(text.encode()) <= limits.ID_BYTES:
        raise Refused(400, "invalid_request", f"the {name} in the path must be 1 to {limits.ID_BYTES} bytes")
    return text


def _parameters(query: bytes) -> dict[str, str]:
    """A parameter with an empty value counts as absent, as it does in a form."""
    parameters: dict[str, str] = {}
    for pair in query.replace(b"+", b" ").split(b"&"):
        escaped_name, _, value = pair.partition(b"=")
        if value:
            name = _unescape(escaped_name)
            if name in parameters:
                raise Refused(400, "invalid_request", f"the parameter `{name[:_MESSAGE_CHARS]}` is given twice")
            parameters[name] = _unescape(value)
    return parameters


def _unescape(escaped: bytes) -> str:
    if _BAD_ESCAPE.search(escaped):
        raise Refused(400, "invalid_url", "a `%` in the URL is not followed by two hex digits")
    try:
        return unquote_to_bytes(escaped).decode()
    except UnicodeDecodeError:
        raise Refused(400, "invalid_url", "the URL is not percent-encoded UTF-8") from None
