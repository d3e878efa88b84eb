"""The recovery bundle: the only place that holds the archive's keys.

Its `head` is the one object with keys that is overwritten. It holds the catalog under the archive's secret, and that
secret sealed to the operator's key. Every other one is written once, under a fresh key that only the catalog holds. So
replacing the head commits a change whole, and in the same stroke destroys every key that the change dropped.

    head -> a manifest for each shard -> a key file for each slice -> the keys of its content files
"""

import contextlib
import re
import secrets
import zlib
from typing import NamedTuple, TypeVar

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec import Struct, field

from efface.base.config.layout import Credentials
from efface.base.config.recovery_key import SNAPSHOTS_KEY
from efface.bundle import uses
from efface.bundle.copies import Damaged, either, is_twice, twice
from efface.bundle.sealing import new_key, seal, unseal
from efface.bundle.stores.objects import ArchiveError, ObjectStore, fetch
from efface.snapshots.format.content import ContentFile

T = TypeVar("T")

HEAD = uses.HEAD
KEY_FOLDERS = ("manifests", "keys", "log")  # the last only in formats 1 and 2
LAST = 1 << 62  # past any snapshot's number

_FORMAT = b"efface-bundle-3\n"
_FORMAT_2 = b"efface-bundle-2\n"  # has one copy, and no checksum
_FORMAT_1 = b"efface-bundle-1\n"  # has no manifests either
_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)


class SliceName(NamedTuple):
    shard: int
    tenant: bytes


class View(Struct, array_like=True, frozen=True):
    """A slice as it is in snapshot `since`, and in the later ones up to the next view."""

    since: int
    rows: dict[str, bytes]  # for each content file, a compressed bitmap of the rows that belong
    is_partial: bool = False  # a damaged file has been dropped from it


class KeyFile(Struct, array_like=True, frozen=True):
    files: list[ContentFile]
    views: list[View]

    @property
    def objects(self) -> list[str]:
        """All that it uses in the slice's folder."""
        return [file.name for file in self.files]

    @property
    def records_first(self) -> list[ContentFile]:
        return sorted(self.files, key=lambda file: file.artifacts)

    def view_of(self, snapshot: int) -> View:
        return next((view for view in reversed(self.views) if view.since <= snapshot), View(0, {}))

    def rows_in(self, snapshot: int) -> dict[str, bytes]:
        return self.view_of(snapshot).rows

    def spans(self) -> list[tuple[View, int]]:
        """Each view, with the number of the last snapshot that shows it."""
        return list(zip(self.views, [*(view.since - 1 for view in self.views[1:]), LAST], strict=False))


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

    leader: int
    task: int

    def new_name(self, folder: str) -> str:
        return f"{folder}/{self.leader}.{self.task}-{secrets.token_hex(8)}"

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
    turn: int = 0  # rises with every leader
    slices: dict[SliceName, KeyFileRef] = {}  # only in format 1, until the archive is next opened
    log: list[LogPart] = []
    ready: list[int] = []
    manifests: dict[int, ManifestRef] = {}  # by shard
    commits: int = 0
    # Of the clusters that this one was restored from, the latest first.
    write_backup_secrets: list[bytes] = field(name="carbon_secrets", default_factory=list)

    @property
    def version(self) -> tuple[int, int]:
        return self.turn, self.commits


class Head(Struct, array_like=True):
    cluster: str
    sealed_secret: bytes
    sealed_catalog: bytes
    moved_to: str = ""  # then it holds no keys
    version: tuple[int, int] = (0, 0)  # the catalog's, for a reader with no key. Earlier releases wrote none

    @classmethod
    def of(cls, cluster: str, catalog: Catalog, secret: bytes, operator_key: bytes) -> "Head":
        sealed_secret = _SUITE.encrypt(secret, X25519PublicKey.from_public_bytes(operator_key), info=SNAPSHOTS_KEY)
        return cls(cluster, sealed_secret, seal(secret, f"the catalog of {cluster}", catalog), "", catalog.version)

    @classmethod
    def decode(cls, data: bytes, place: str) -> "Head":
        def one(copy: bytes) -> Head:
            try:
                if copy.startswith(_FORMAT) and copy[-4:] == _checksum(copy[:-4]):
                    return msgspec.msgpack.decode(copy[len(_FORMAT) : -4], type=cls)
                if copy.startswith((_FORMAT_2, _FORMAT_1)):
                    return msgspec.msgpack.decode(copy[len(_FORMAT) :], type=cls)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
                pass
            raise Damaged(HEAD)

        try:
            return either(HEAD, data, one)
        except Damaged:
            raise Damaged(place, "damaged, or is not a recovery bundle that this release reads") from None

    def encode(self) -> bytes:
        data = _FORMAT + msgspec.msgpack.encode(self)
        return twice(data + _checksum(data))

    def secret(self, operator_key: X25519PrivateKey) -> bytes:
        try:
            return _SUITE.decrypt(self.sealed_secret, operator_key, info=SNAPSHOTS_KEY)
        except InvalidTag:
            raise ArchiveError("the recovery key does not open this bundle") from None

    def catalog(self, secret: bytes) -> Catalog:
        return unseal(secret, f"the catalog of {self.cluster}", self.sealed_catalog, Catalog)

    def opens_with(self, secret: bytes) -> bool:
        with contextlib.suppress(ArchiveError):
            return bool(self.catalog(secret))
        return False


def content_folder(archive: str, name: SliceName) -> str:
    return f"{archive}/{name.shard}-{name.tenant.hex()}"


def last_part(name: str) -> str:
    return name.rpartition("/")[2]


async def read_manifest(bundle: ObjectStore, ref: ManifestRef | None) -> Manifest:
    return await _read(bundle, ref, Manifest) if ref else {}


async def write_manifest(bundle: ObjectStore, turn: Turn, manifest: Manifest) -> ManifestRef:
    ref = ManifestRef(turn.new_name("manifests"), new_key())
    await write(bundle, ref, manifest)
    return ref


async def read_key_file(bundle: ObjectStore, ref: KeyFileRef) -> KeyFile:
    return await _read(bundle, ref, KeyFile)


async def write(bundle: ObjectStore, ref: ManifestRef | KeyFileRef, record: object) -> None:
    await bundle.put(ref.name, twice(seal(ref.key, ref.name, record)))


async def has_both_copies(bundle: ObjectStore, ref: ManifestRef | KeyFileRef) -> bool:
    return (stored := await bundle.get(ref.name)) is not None and is_twice(stored.data)


async def _read(bundle: ObjectStore, ref: ManifestRef | KeyFileRef, kind: type[T]) -> T:
    if (stored := await bundle.get(ref.name)) is None:
        raise Damaged(ref.name, "missing")
    return either(ref.name, stored.data, lambda copy: unseal(ref.key, ref.name, copy, kind))


def _checksum(data: bytes) -> bytes:
    return zlib.crc32(data).to_bytes(4, "little")


async def read_log_part(bundle: ObjectStore, part: LogPart) -> list[bytes]:
    return unseal(part.key, part.name, (await fetch(bundle, part.name)).data, list[bytes])
