"""The recovery bundle: the only place that holds the archive's keys, and a copy of the control log.

Its `head` is the one object that is ever overwritten. It holds the catalog under the archive's secret, and that secret
sealed to the operator's key. Every other object is written once, under a fresh key that only the catalog holds. So
replacing the head commits a change whole, and in the same stroke destroys every key that the change dropped.
"""

from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec import Struct

from efface.config.layout import Credentials
from efface.snapshots.content import ContentFile
from efface.snapshots.objects import ArchiveError, ObjectStore, fetch
from efface.snapshots.sealing import seal, unseal

HEAD = "head"

_FORMAT = b"efface-bundle-1\n"
_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)


class SliceName(NamedTuple):
    shard: int
    tenant: bytes


class View(Struct, array_like=True, frozen=True):
    """A slice as it is in snapshot `since`, and in the later ones up to the next view."""

    since: int
    rows: dict[str, bytes]  # for each content file, a compressed bitmap of the rows that belong


class KeyFile(Struct, array_like=True, frozen=True):
    files: list[ContentFile]
    views: list[View]

    def rows_in(self, snapshot: int) -> dict[str, bytes]:
        return next((view.rows for view in reversed(self.views) if view.since <= snapshot), {})


class KeyFileRef(Struct, array_like=True, frozen=True):
    name: str
    key: bytes
    views_since: list[int]
    items: int


class LogPart(Struct, array_like=True, frozen=True):
    name: str
    key: bytes
    last: int  # the position of its last entry
    link: bytes  # and its hash
    size: int


class Catalog(Struct):
    archive: str  # names the folder that holds its content
    credentials: Credentials
    turn: int = 0  # rises with every writer, and is part of the name of each object that it writes
    slices: dict[SliceName, KeyFileRef] = {}
    log: list[LogPart] = []
    ready: list[int] = []


class Head(Struct, array_like=True):
    cluster: str
    sealed_secret: bytes
    sealed_catalog: bytes

    @classmethod
    def of(cls, cluster: str, catalog: Catalog, secret: bytes, operator_key: bytes) -> "Head":
        sealed_secret = _SUITE.encrypt(secret, X25519PublicKey.from_public_bytes(operator_key), info=_FORMAT)
        return cls(cluster, sealed_secret, seal(secret, f"the catalog of {cluster}", catalog))

    @classmethod
    def decode(cls, data: bytes, place: str) -> "Head":
        try:
            if data.startswith(_FORMAT):
                return msgspec.msgpack.decode(data[len(_FORMAT) :], type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            pass
        raise ArchiveError(f"{place} is damaged, or is not a recovery bundle that this release reads")

    def encode(self) -> bytes:
        return _FORMAT + msgspec.msgpack.encode(self)

    def secret(self, operator_key: X25519PrivateKey) -> bytes:
        try:
            return _SUITE.decrypt(self.sealed_secret, operator_key, info=_FORMAT)
        except InvalidTag:
            raise ArchiveError("the recovery key does not open this bundle") from None

    def catalog(self, secret: bytes) -> Catalog:
        return unseal(secret, f"the catalog of {self.cluster}", self.sealed_catalog, Catalog)


def content_folder(catalog: Catalog, name: SliceName) -> str:
    return f"{catalog.archive}/{name.shard}-{name.tenant.hex()}"


async def read_key_file(bundle: ObjectStore, ref: KeyFileRef) -> KeyFile:
    return unseal(ref.key, ref.name, (await fetch(bundle, ref.name)).data, KeyFile)


async def read_log_part(bundle: ObjectStore, part: LogPart) -> list[bytes]:
    return unseal(part.key, part.name, (await fetch(bundle, part.name)).data, list[bytes])
