"""A node's configuration and its form on disk. Whatever `load` returns has been checked, and its paths are absolute."""

import hashlib
import ipaddress
import os
import re
import socket
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec import Meta, Struct

from efface.base.config.files import write_file
from efface.base.errors import Explained

FORMAT = 1
SECRETS_FORMAT = 2
NODE_FILE = "node.toml"
SECRETS_FILE = "secrets.toml"

# A node's ports, as offsets from its public one.
ETCD_CLIENT_PORT = 1
ETCD_PEER_PORT = 2
ROLE_PORTS = {"supervisor": 3, "log": 4, "coordinator": 5, "serve": 6, "store": 10}
NODE_PORTS = 50

MAX_STORES = 16
MAX_SHARDS = 1024
MAX_MIRRORS = 2

# Narrower than what a file or the log may hold, since earlier releases took more. In force, a stored value is the
# nearest one within them. A shorter eviction ends a sound node's processes, and longer waits make erasures overdue.
BOUNDS: dict[str, tuple[float, float]] = {
    "bundle_lease_s": (10.0, 6 * 3600.0),
    "evict_after_s": (2.0, 12 * 3600.0),
    "purge_interval_s": (0.0, 2 * 3600.0),
    "index_memory_mb": (0, 1 << 24),
    "snapshot_keep": (1, 2**63 - 1),  # the most that the control log can hold
    "spread_at_chunks": (1, 2**63 - 1),
}

# Why each is gone. The files and the log of an earlier release may have them, and they count for nothing there.
RETIRED = {
    "require_bundle": "every cluster has a recovery bundle. Give separate machines a bundle_path that they share"
}

_CENTURY_S = 100 * 365 * 86400.0
PLACE_KEYS = ("snapshot_dir", "bundle_path")  # a folder, or s3://BUCKET/PREFIX
_PATH_KEYS = (*PLACE_KEYS, "etcd_bin", "etcd_ca", "etcd_cert", "etcd_key")
_BUCKET_URL = r"s3://[a-z0-9][a-z0-9.-]{1,62}(/[A-Za-z0-9_-][A-Za-z0-9_.-]*)*/?"
_LABEL = r"^[A-Za-z0-9_][A-Za-z0-9_.-]{0,252}\Z"

T = TypeVar("T")


class ConfigError(Explained):
    """Something that the operator gave is wrong. The message says what."""


class Settings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Every key of `--set`. In a file, a relative path starts at the node's folder."""

    evict_after_s: Annotated[float, Meta(gt=0, le=_CENTURY_S)] = 3600.0
    purge_interval_s: Annotated[float, Meta(ge=0, le=_CENTURY_S)] = 120.0
    snapshot_dir: str = "../snapshots"
    snapshot_interval_s: Annotated[float, Meta(ge=0, le=_CENTURY_S)] = 86400.0  # 0: only on request
    snapshot_keep: Annotated[int, Meta(ge=1)] = 7
    bundle_path: str = "../recovery/bundle"
    bundle_mirrors: str = ""  # further places for the recovery log, with commas between them
    bundle_lease_s: Annotated[float, Meta(gt=0, le=_CENTURY_S)] = 900.0
    # Simulated workers need no model, which suits demos, benchmarks and tests. They are off because their vectors mean
    # nothing beside a real model's. Turn them on to try efface without one (journal/jobs.md).
    builtin_workers: bool = False
    refresh_after_s: Annotated[float, Meta(ge=0, le=_CENTURY_S)] = 600.0
    deleted_keep_s: Annotated[float, Meta(ge=0, le=_CENTURY_S)] = 604_800.0
    nightly_at: str = "02:00"  # UTC; empty: only on request
    workers: Annotated[int, Meta(ge=1, le=64)] = 1
    stores: Annotated[int, Meta(ge=1, le=MAX_STORES)] = 1  # the same on every node, and fixed at init
    index_memory_mb: Annotated[int, Meta(ge=0)] = 0  # 0: a share of the machine's memory
    spread_at_chunks: Annotated[int, Meta(ge=1)] = 8_000_000
    audit_pause_s: Annotated[float, Meta(gt=0, le=_CENTURY_S)] = 3600.0
    listen: str = ""  # the address to listen on; empty: the node's own
    encrypt: bool = True
    # TLS keeps tokens and content from the network. It is off on loopback, where it costs CPU and needs a CA in each
    # client. `efface init` turns it on for any other address; do so too on a shared machine (journal/identity.md).
    tls: bool = False
    etcd_bin: Path | None = None
    etcd_endpoints: list[str] = []
    etcd_ca: Path | None = None
    etcd_cert: Path | None = None
    etcd_key: Path | None = None

    def __post_init__(self) -> None:
        if not re.fullmatch(r"(([01][0-9]|2[0-3]):[0-5][0-9])?", self.nightly_at):
            raise ValueError("nightly_at is a UTC time such as 02:00, or empty for never")
        if self.listen and not _address(self.listen):
            raise ValueError("listen is an IP address, such as 0.0.0.0 for all of the machine's")
        if not all(re.fullmatch(r"https?://[^/\s]+/?", url) for url in self.etcd_endpoints):
            raise ValueError("etcd_endpoints are URLs such as https://HOST:2379")
        if (self.etcd_cert is None) != (self.etcd_key is None):
            raise ValueError("etcd_cert and etcd_key go together")
        for key in PLACE_KEYS:
            if "://" in (place := getattr(self, key)) and not re.fullmatch(_BUCKET_URL, place):
                raise ValueError(f"{key} is a folder or s3://BUCKET/PREFIX")
        if Path(os.path.normpath(self.bundle_path)).is_relative_to(os.path.normpath(self.snapshot_dir)):
            raise ValueError("bundle_path must lie outside snapshot_dir, so that a copy of the snapshots holds no keys")
        for place in self.mirrors:
            is_folder = os.path.isabs(place) and place.isprintable() and not {'"', "\\"} & set(place)
            if not (re.fullmatch(_BUCKET_URL, place) if "://" in place else is_folder):
                raise ValueError("bundle_mirrors are absolute folders or s3://BUCKET/PREFIX, with commas between them")
        if len(self.mirrors) > MAX_MIRRORS:
            raise ValueError(f"bundle_mirrors takes at most {MAX_MIRRORS} places")

    @property
    def mirrors(self) -> list[str]:
        places = filter(None, map(str.strip, self.bundle_mirrors.split(",")))
        return list(dict.fromkeys(place.rstrip("/") if "://" in place else os.path.normpath(place) for place in places))

    def paths(self) -> dict[str, Path]:
        given = {key: getattr(self, key) for key in _PATH_KEYS}
        return {key: Path(path) for key, path in given.items() if path is not None and "://" not in str(path)}


class Member(Struct, frozen=True):
    name: str
    host: str
    port: int
    zone: str = ""

    @property
    def is_loopback(self) -> bool:
        return address.is_loopback if (address := _address(self.host)) else self.host == "localhost"

    @property
    def machine(self) -> str:
        return "localhost" if self.is_loopback else self.host

    def url(self, tls: bool, offset: int = 0) -> str:
        """The public API, or with an offset another of the node's ports."""
        host = f"[{self.host}]" if ":" in self.host else self.host
        return f"{'https' if tls else 'http'}://{host}:{self.port + offset}"


class Admission(Struct, frozen=True, omit_defaults=True):
    """A node's own key, its key for certificates, and the operator's endorsements of them."""

    public_key: bytes  # Ed25519
    signatures: int  # how many nodes must sign a certificate that this one signs
    endorsement: bytes
    certificate_key: bytes = b""  # Ed25519. With encrypt=false, or from an earlier release, the own key serves for both
    certificate_endorsement: bytes = b""

    @property
    def for_certificates(self) -> "Admission":
        if not self.certificate_key:
            return self
        return Admission(self.certificate_key, self.signatures, self.certificate_endorsement)


class Authority(Struct, frozen=True):
    """What the nodes know of the operator's signing key."""

    public_key: bytes  # Ed25519
    sealed_key: bytes  # to the recovery key
    earlier_keys: tuple[bytes, ...] = ()  # which endorsed the signers of older receipts
    was_shared: bool = False  # a restore inherited it from an earlier release, whose nodes all held it


class Sealed(Struct, frozen=True):
    """What only the recovery key opens."""

    audit_key: bytes = b""  # see audit_key.py. It counts only once the key itself is gone


class NodeConfig(Struct, frozen=True, kw_only=True):
    cluster_id: str
    me: Member
    founders: list[Member]
    control: list[str]  # the founding control nodes
    shards: int
    settings: Settings
    folder: Path
    data: Path
    cluster_secret: bytes
    audit_key: bytes  # empty once the keepers have it (cluster/keys/common_keys.py)
    admin_token_hash: bytes  # SHA-256 of the token's text
    cluster_signing_key: bytes  # Ed25519 seed; only an earlier release gave nodes one, and a rotation makes it void
    node_signing_key: bytes  # Ed25519 seed
    recovery_public_key: bytes  # X25519
    authority: Authority | None = None  # as it was when the folder was written; the log has the last word
    admissions: dict[str, Admission] = {}  # of this node, and of those that it founds the cluster with
    certificate_secret: bytes = b""  # see authority.py. It too is empty once the keepers have it
    sealed: Sealed = Sealed()
    written_places: dict[str, str] = {}  # as in the file, where a relative one moves with the cluster's folder

    @property
    def founding(self) -> str:
        """Tells apart the clusters that restores have made under one id."""
        return self.admin_token_hash[:4].hex()

    @property
    def is_removed(self) -> bool:
        """Its own key has been destroyed."""
        return not any(self.node_signing_key)

    @property
    def listening_host(self) -> str:
        """Where the node's name means loopback on its own machine, as on Debian, it listens on every address."""
        if self.settings.listen or self.me.host == "localhost" or _address(self.me.host):
            return self.settings.listen or self.me.host
        found = [ipaddress.ip_address(place[0]) for *_, place in socket.getaddrinfo(self.me.host, None)]
        if not all(address.is_loopback for address in found):
            return self.me.host
        return "0.0.0.0" if any(address.version == 4 for address in found) else "::"

    def __repr__(self) -> str:
        return f"NodeConfig({self.me.name} of {self.cluster_id})"


_PUBLIC_KEYS = ("cluster_id", "shards", "control", "me", "founders", "settings")
_SECRET_KEYS = (
    "cluster_secret",
    "audit_key",
    "admin_token_hash",
    "cluster_signing_key",
    "node_signing_key",
    "recovery_public_key",
    "certificate_secret",
)


def load(folder: Path, data: Path | None = None) -> NodeConfig:
    folder = Path(os.path.abspath(folder))
    if not os.path.exists(folder / NODE_FILE):
        raise ConfigError(f"{folder} has no {NODE_FILE}: give a node's folder, such as DIR/n1 after `efface init DIR`")
    places = {"folder": str(folder), "data": os.path.abspath(data or folder / "data")}
    fields = _read(folder / NODE_FILE, FORMAT) | _read(folder / SECRETS_FILE, SECRETS_FORMAT) | places
    if isinstance(written_settings := fields.get("settings"), dict):
        fields["settings"] = {key: value for key, value in written_settings.items() if key not in RETIRED}
    config = _convert(fields, NodeConfig, f"{folder}: ")
    if fields.get("checksum", checksum(config)) != checksum(config) or not (
        config.audit_key or config.sealed.audit_key
    ):
        raise ConfigError(f"{folder / SECRETS_FILE} is damaged: put back a copy, or replace this node")
    absolute = {key: os.path.abspath(folder / path) for key, path in config.settings.paths().items()}
    paths = {key: path if key in PLACE_KEYS else Path(path) for key, path in absolute.items()}
    written = {key: getattr(config.settings, key) for key in PLACE_KEYS}
    settings = msgspec.structs.replace(config.settings, **paths)
    return msgspec.structs.replace(config, settings=settings, written_places=written)


def save(config: NodeConfig) -> None:
    """Writes what `load` reads. Paths inside the cluster's folder become relative, so that it can be moved."""
    fields = msgspec.to_builtins(config, enc_hook=str)
    settings = {key: value for key, value in fields["settings"].items() if value is not None}
    for key, path in config.settings.paths().items():
        if path.is_relative_to(config.folder.parent):
            settings[key] = os.path.relpath(path, config.folder)
    fields |= {"settings": settings, "checksum": checksum(config)}
    endorsed = ("authority", "admissions") if config.authority else ()
    secret_keys = (*_SECRET_KEYS, "checksum", *endorsed, *(() if config.audit_key else ("sealed",)))
    for name, keys, version in ((SECRETS_FILE, secret_keys, SECRETS_FORMAT), (NODE_FILE, _PUBLIC_KEYS, FORMAT)):
        content = msgspec.toml.encode({"format": version} | {key: fields[key] for key in keys})
        write_file(config.folder / name, content, secret=name == SECRETS_FILE)


def parse_settings(given: Mapping[str, Any]) -> Settings:
    """Checks values given as text or as themselves. A relative path starts at the working directory."""
    known = Settings.__struct_fields__
    for name in given.keys() & RETIRED.keys():
        raise ConfigError(f"{name} is no longer a setting, since {RETIRED[name]}")
    if unknown := sorted(given.keys() - set(known)):
        raise ConfigError(f"unknown setting {unknown[0]!r}; the settings are {', '.join(sorted(known))}")
    values = dict(given)
    for key in given.keys() & set(_PATH_KEYS):
        if not (given[key] and isinstance(given[key], str | Path)) or "\0" in str(given[key]):
            raise ConfigError(f"{key} needs a path")
        if key not in PLACE_KEYS or "://" not in str(given[key]):
            values[key] = os.path.abspath(os.path.expanduser(given[key]))
    if isinstance(urls := values.get("etcd_endpoints"), str):
        values["etcd_endpoints"] = [url.strip() for url in urls.split(",")]
    settings = _convert(values, Settings, "bad setting: ")
    for key, (least, most) in BOUNDS.items():
        if not least <= getattr(settings, key) <= most:
            raise ConfigError(f"bad setting: {key} is {int(least)} to {int(most)}")
    return settings


def parse_member(name: str, text: str) -> Member:
    """Reads HOST:PORT[@ZONE]. An IPv6 host goes in brackets."""
    match = re.fullmatch(r"(?:\[([^\]]+)\]|([^:@]+)):([0-9]{1,5})(?:@(.*))?", text)
    if not match:
        raise ConfigError(f"{text!r} is not HOST:PORT or HOST:PORT@ZONE")
    host, port, zone = match[1] or match[2], int(match[3]), match[4]
    try:
        if ipaddress.ip_address(host).is_unspecified:
            raise ConfigError(f"{text!r}: give the address at which other nodes and clients reach this node")
    except ValueError:
        if not re.match(_LABEL, host):
            raise ConfigError(f"{host!r} is neither a host name nor an IP address") from None
    if not 1 <= port <= 65536 - NODE_PORTS:
        raise ConfigError(f"{text!r}: the port must be 1 to {65536 - NODE_PORTS}, as a node uses {NODE_PORTS} ports")
    if zone is not None and not re.match(_LABEL, zone):
        raise ConfigError(f"{text!r}: a zone is made of letters, digits, dots, dashes and underscores")
    return Member(name, host, port, zone or "")


def _address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def checksum(config: NodeConfig) -> str:
    """Under a changed audit key a node would digest every id differently, and its erasures would match nothing."""
    endorsed = (
        msgspec.msgpack.encode((config.authority, config.admissions), order="sorted") if config.authority else b""
    )
    sealed = b"" if config.audit_key else config.sealed.audit_key
    return hashlib.sha256(b"".join(getattr(config, key) for key in _SECRET_KEYS) + endorsed + sealed).hexdigest()[:16]


def _read(path: Path, newest: int) -> dict[str, Any]:
    try:
        fields: dict[str, Any] = msgspec.toml.decode(path.read_bytes())
    except OSError as error:
        raise ConfigError(f"cannot read {path}: {error.strerror}") from error
    except (msgspec.DecodeError, ValueError, RecursionError) as error:
        raise ConfigError(f"{path} is not valid TOML: {error}") from error
    if (found := fields.pop("format", None)) not in range(1, newest + 1):
        raise ConfigError(f"{path} has format {found}, and this release reads format {newest}")
    return fields


def _convert(fields: Mapping[str, Any], kind: type[T], prefix: str) -> T:
    try:
        return msgspec.convert(fields, kind, strict=False, dec_hook=lambda path_type, text: path_type(text))
    except msgspec.ValidationError as error:
        raise ConfigError(prefix + str(error).replace("`$.", "`")) from error
