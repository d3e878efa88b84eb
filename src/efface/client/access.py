"""Where a cluster is and how to be let in: the contents of client.toml, checked."""

import ssl
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from os import PathLike
from pathlib import Path
from urllib.parse import urlsplit

import msgspec

from efface.api.node_proof import secret_of
from efface.api.recent import LINE
from efface.client.recent import recent_values

StrPath = str | PathLike[str]


@dataclass(frozen=True, eq=False)
class Node:
    """One URL. Nodes compare by identity, which makes them cheap keys."""

    url: str
    host: str
    port: int
    tls: ssl.SSLContext | None
    base_path: bytes
    headers: bytes = field(repr=False)
    secret: bytes = field(repr=False)  # which it must prove that it knows (strangers.py)

    def without_token(self, secret: bytes) -> "Node":
        lines = (line for line in self.headers.splitlines(keepends=True) if not line.startswith(b"authorization:"))
        return replace(self, headers=b"".join(lines), secret=secret)

    def request(self, method: bytes, path: str, body: bytes = b"") -> bytes:
        """It is to be sent at once, since it says that it is recent."""
        fields = (method, self.base_path, path.encode(), self.headers, len(body), LINE, recent_values(), body)
        return b"%b %b%b HTTP/1.1\r\n%bcontent-length: %d%b%b\r\n\r\n%b" % fields


class Config(msgspec.Struct):
    urls: list[str]
    token: str | None = None
    ca: str | None = None


def find_nodes(config: StrPath | None, urls: Sequence[str] | None, token: str | None, ca: StrPath | None) -> list[Node]:
    """Arguments override the file. Raises ValueError, naming the cause, if they don't describe a cluster."""
    if config is not None:
        path = config_file(config)
        file = read_config(path)
        urls = file.urls if urls is None else urls
        token = file.token if token is None else token
        if ca is None and file.ca is not None:
            ca = path.parent / file.ca
    if isinstance(urls, str):
        urls = [urls]
    if token == "":
        raise ValueError("the token is empty")
    if not urls or not token:
        raise ValueError("give the path of a client.toml, or both urls and a token")
    if not (token.isascii() and token.isprintable()):
        raise ValueError("the token holds a line break or another character that no token has")
    tls = _trust(ca) if any(urlsplit(url).scheme == "https" for url in urls) else None
    return [_node(url, token, tls) for url in dict.fromkeys(url.rstrip("/") for url in urls)]


def config_file(config: StrPath) -> Path:
    path = Path(config)
    return path / "client.toml" if path.is_dir() else path


def read_config(path: Path) -> Config:
    try:
        return msgspec.toml.decode(path.read_text("utf-8-sig"), type=Config)
    except OSError as error:
        raise ValueError(f"cannot read {path}: {error.strerror}") from error
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise ValueError(f"{path} is not a client.toml: {error}") from error


def _trust(ca: StrPath | None) -> ssl.SSLContext:
    try:
        return ssl.create_default_context(cafile=ca)
    except OSError as error:
        raise ValueError(f"cannot load the CA certificate {ca}: {error.strerror}") from error


def _node(url: str, token: str, tls: ssl.SSLContext | None) -> Node:
    parts = urlsplit(url)
    if parts.scheme not in ("http", "https") or not parts.hostname or parts.username or parts.query or " " in url:
        raise ValueError(f"{url!r} is not a node's URL, such as https://10.0.0.1:7700")
    secure = parts.scheme == "https"
    headers = f"host: {parts.netloc}\r\nauthorization: Bearer {token}\r\ncontent-type: application/json\r\n"
    port = parts.port or (443 if secure else 80)
    secret = secret_of(token.strip().encode())
    return Node(url, parts.hostname, port, tls if secure else None, parts.path.encode(), headers.encode(), secret)
