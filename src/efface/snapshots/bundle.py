"""The recovery bundle: the only place that holds the archive's keys, and a copy of the control log.

Its `head` is the one object that is ever overwritten. It holds the catalog under the archive's secret, and that secret
sealed to the operator's key. Every other object is written once, under a fresh key that only the catalog holds. So
replacing the head commits a change whole, and in the same stroke destroys every key that the change dropped.

    head -> a manifest for each shard -> a key file for each slice -> the keys of its content files
"""

import re
import secrets
from typing import NamedTuple

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec import Struct

from efface.base.config.layout import Credentials
from efface.bundle.sealing import new_key, seal, unseal
from efface.bundle.stores.objects import ArchiveError, ObjectStore, fetch
from efface.snapshots.format.content import ContentFile

HEAD = "head"

_FORMAT = b"efface-bundle-2\n"
_FORMAT_1 = b"efface-bundle-1\n"  # has no manifests
_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)


class SliceName(NamedTuple):
    shard: int
    tenant: bytes


class View(Struct, array_like=True, frozen=True):
    """A slice as it is in snapshot `since`, and in the later ones up to the next view."""

    since: int
    rows: dict[str, bytes]  # for each content file, a compressed bitmap of the rows that belong


class Directory(Struct, array_like=True, frozen=True):
    """Opens the object that directory.py describes."""

    name: str
    key: bytes
    files: list[str]  # by the last part of their names
    page_bounds: list[int]


class KeyFile(Struct, array_like=True, frozen=True):
    files: list[ContentFile]
    views: list[View]
    directory: Directory | None = None

    @property
    def objects(self) -> list[str]:
        """All that it uses in the slice's folder."""
        return [each.name for each in (*self.files, self.directory) if each]

    def rows_in(self, snapshot: int) -> dict[str, bytes]:
        return next((view.rows for view in reversed(self.views) if view.since <= snapshot), {})


class KeyFileRef(Struct, array_like=True, frozen=True):
    name: str
    key: bytes
    views_since: list[int]
    items: int
    content: list[str] = []  # the objects of the slice's folder that it uses, by the last part of their names


Manifest = dict[bytes, KeyFileRef]  # one shard's slices, by tenant


class ManifestRef(Struct, array_like=True, frozen=True):
    name: str
    key: bytes


class Turn(NamedTuple):
    """Orders all who write. It starts the name of each object, so that nobody sweeps away a later one's work."""

    archivist: int
    errand: int

    def new_name(self, folder: str) -> str:
        return f"{folder}/{self.archivist}.{self.errand}-{secrets.token_hex(8)}"

    def follows(self, name: str) -> bool:
        """Whether an earlier turn wrote this object."""
        written = re.match(r"([0-9]+)(?:\.([0-9]+))?-", last_part(name))
        return written is not None and (int(written[1]), int(written[2] or 0)) < self


class LogPart(Struct, array_like=True, frozen=True):
    name: str
    key: bytes
    last: int  # the position of its last entry
    link: bytes  # and its hash
    size: int


class Catalog(Struct):
    archive: str  # names the folder that holds its content
    credentials: Credentials
    turn: int = 0  # rises with every archivist
    slices: dict[SliceName, KeyFileRef] = {}  # only in format 1, until the archive is next opened
    log: list[LogPart] = []
    ready: list[int] = []
    manifests: dict[int, ManifestRef] = {}  # by shard


class Head(Struct, array_like=True):
    cluster: str
    sealed_secret: bytes
    sealed_catalog: bytes

    @classmethod
    def of(cls, cluster: str, catalog: Catalog, secret: bytes, operator_key: bytes) -> "Head":
        sealed_secret = _SUITE.encrypt(secret, X25519PublicKey.from_public_bytes(operator_key), info=_FORMAT_1)
        return cls(cluster, sealed_secret, seal(secret, f"the catalog of {cluster}", catalog))

    @classmethod
    def decode(cls, data: bytes, place: str) -> "Head":
        try:
            if data.startswith((_FORMAT, _FORMAT_1)):
                return msgspec.msgpack.decode(data[len(_FORMAT) :], type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            pass
        raise ArchiveError(f"{place} is damaged, or is not a recovery bundle that this release reads")

    def encode(self) -> bytes:
        return _FORMAT + msgspec.msgpack.encode(self)

    def secret(self, operator_key: X25519PrivateKey) -> bytes:
        try:
            return _SUITE.decrypt(self.sealed_secret, operator_key, info=_FORMAT_1)
        except InvalidTag:
            raise ArchiveError("the recovery key does not open this bundle") from None

    def catalog(self, secret: bytes) -> Catalog:
        return unseal(secret, f"the catalog of {self.cluster}", self.sealed_catalog, Catalog)


def content_folder(archive: str, name: SliceName) -> str:
    return f"{archive}/{name.shard}-{name.tenant.hex()}"


def last_part(name: str) -> str:
    return name.rpartition("/")[2]


async def read_manifest(bundle: ObjectStore, ref: ManifestRef | None) -> Manifest:
    return unseal(ref.key, ref.name, (await fetch(bundle, ref.name)).data, Manifest) if ref else {}


async def write_manifest(bundle: ObjectStore, turn: Turn, manifest: Manifest) -> ManifestRef:
    ref = ManifestRef(turn.new_name("manifests"), new_key())
    await bundle.put(ref.name, seal(ref.key, ref.name, manifest))
    return ref


async def read_key_file(bundle: ObjectStore, ref: KeyFileRef) -> KeyFile:
    return unseal(ref.key, ref.name, (await fetch(bundle, ref.name)).data, KeyFile)


async def read_log_part(bundle: ObjectStore, part: LogPart) -> list[bytes]:
    return unseal(part.key, part.name, (await fetch(bundle, part.name)).data, list[bytes])
