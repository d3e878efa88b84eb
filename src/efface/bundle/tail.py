"""The bundle's copy of the control log: one small object, `tail`, and the parts that hold older entries.

The tail is replaced only by compare-and-swap. So whoever has swapped it knows that nobody took the bundle over in
between, and that every later restore reads what was written. Parts are written once, and count when a tail lists them.

Entries are opaque here. They are sealed under the cluster's secret, which every node has, as it has the log itself. So
a node can judge its disk by the bundle before it has any key that a majority must give back.
"""

import contextlib
import hashlib
import secrets
from collections.abc import AsyncIterator, Callable
from functools import cached_property
from typing import Annotated, TypeVar

import msgspec
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from msgspec import Struct, field
from msgspec.structs import astuple, replace

from efface.base.config.layout import Credentials
from efface.base.config.settings import NodeConfig
from efface.base.versions import since
from efface.bundle.copies import Damaged, either, is_twice, twice
from efface.bundle.sealing import seal, unseal
from efface.bundle.stores.objects import ANCHOR, ArchiveError, Conflict, Identity, ObjectStore, Stored, fetch

T = TypeVar("T")

TAIL = "tail"
LATEST = "tail-position"  # how far a tail has come, at least
PARTS = "entries"

_FORMAT = b"efface-bundle-3\n"
_SPARE_END = b"\nefface-spare-end\n"
_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)


class Part(Struct, array_like=True, frozen=True):
    id: bytes
    last: int  # the position of its last entry
    size: int

    @property
    def name(self) -> str:
        return f"{PARTS}/{self.last:012}-{self.id.hex()}"


class Tail(Struct, frozen=True):
    origin: str  # random, and kept by copies. It tells the bundle from one that was begun on an empty mount point
    generation: int  # rises when another cluster takes the bundle over
    position: int = 0
    link: bytes = b""  # the log's hash chain up to that position
    writer: str = ""  # a node; empty after a command of the operator
    moved_to: str = ""
    # Of the nodes' disks (cluster/etcd/verdict.py).
    rollback_counters: dict[str, int] = field(name="stamps", default_factory=dict)
    parts: list[Part] = []
    entries: list[bytes] = []  # those after the parts
    recovers: int | None = None  # the generation whose own nodes made the latest claim, for a new control store
    is_incoming: bool = False  # a move's copy, which does not count yet: `moved_to` leads back to where it comes from
    home: Identity | None = None  # where and when it was written (originals.py). Earlier releases did not say
    is_on_trust: bool = False  # a restore took it on the operator's word, which its log does not show yet
    had_no_home: bool = False  # when a restore took it, which its log does not show yet
    adoption: str = ""  # random for each time that the nodes went on with a copy of the bundle (backups.py)
    is_trusted_copy: bool = False  # one of those times, they did so on the operator's word
    reached: int = 0  # the last generation that its entries begin. The recovery log's runs of earlier ones are void
    tag: str | None = None  # of the object that it was read from
    # The earlier adoptions, from the last that was on the operator's word. A log with one of them has that loss.
    since_trust: Annotated[tuple[str, ...], since(8, is_hint=True)] = ()

    def is_unlogged_backup(self, logged_adoption: str) -> bool:
        return self.is_trusted_copy and logged_adoption not in (self.adoption, *self.since_trust)


class _Label(Struct, array_like=True, frozen=True):
    """What can be read with no key. The key of the rest depends on it, which signs it."""

    cluster: str
    generation: int
    position: int
    salt: bytes  # so that no two writes are equal, and no key is used twice
    sealed_credentials: bytes


class Bundle:
    """One cluster's tail and parts, in one place."""

    def __init__(self, store: ObjectStore, cluster: str, credentials: Credentials, operator_key: bytes) -> None:
        self.store, self.cluster, self.credentials, self._operator_key = store, cluster, credentials, operator_key

    @classmethod
    def of(cls, config: NodeConfig, store: ObjectStore) -> "Bundle":
        return cls(store, config.cluster_id, Credentials.of(config), config.recovery_public_key)

    @classmethod
    async def unlock(cls, store: ObjectStore, operator_key: X25519PrivateKey) -> "Bundle | None":
        """With the recovery key alone. None if there is no tail, as in formats 1 and 2."""
        if (stored := await store.get(TAIL)) is None:
            return None

        def unlock(copy: bytes) -> Bundle:
            label = _split(copy, store.place)[0]
            try:
                plain = _SUITE.decrypt(label.sealed_credentials, operator_key, info=_FORMAT)
            except (InvalidTag, ValueError):
                raise ArchiveError("the recovery key does not open this bundle") from None
            credentials = msgspec.msgpack.decode(plain, type=Credentials)
            bundle = cls(store, label.cluster, credentials, operator_key.public_key().public_bytes_raw())
            bundle.decode(Stored(copy, ""))
            return bundle

        return _either(stored.data, unlock)

    def at(self, store: ObjectStore) -> "Bundle":
        """The same cluster's, in another place."""
        return Bundle(store, self.cluster, self.credentials, self._operator_key)

    async def read(self, name: str = TAIL) -> Tail | None:
        return self.decode(stored, name) if (stored := await self.store.get(name)) else None

    def decode(self, stored: Stored, name: str = TAIL) -> Tail:
        def decode(copy: bytes) -> Tail:
            label, sealed = _split(copy, self.store.place)
            if label.cluster != self.cluster:
                raise ArchiveError(f"{self.store.place} is the recovery bundle of another cluster")
            try:
                return unseal(self.key(msgspec.msgpack.encode(label)), name, sealed, Tail)
            except ArchiveError:
                raise Damaged(f"{name} in {self.store.place}") from None

        return replace(_either(stored.data, decode), tag=stored.tag)

    async def require(self) -> Tail:
        if (tail := await self.read()) is None:
            raise ArchiveError(f"the recovery bundle is missing from {self.store.place}")
        return tail

    async def swap(self, tail: Tail, name: str = TAIL) -> Tail:
        """Writes it over the object that has its tag, or raises Conflict."""
        tail = replace(tail, home=await self.store.identity(is_writer=True) if name == TAIL else None)
        label = _Label(self.cluster, tail.generation, tail.position, secrets.token_bytes(16), self._sealed_credentials)
        sealed = seal(self.key(msgspec.msgpack.encode(label)), name, replace(tail, tag=None))
        spare = _FORMAT + msgspec.msgpack.encode((label, sealed)) + _SPARE_END
        # Earlier releases skip a further field of the label. Their nodes must read a claim, or they would serve on.
        data = _FORMAT + msgspec.msgpack.encode(((*astuple(label), spare), sealed))
        tag = await self.store.swap(name, data, tail.tag)
        if tail.home and not tail.home.anchored_ns:  # afterwards, so that an empty mount point stays empty
            with contextlib.suppress(ArchiveError):
                await self.store.swap(ANCHOR, b"efface-anchor-1\n", None)
        return replace(tail, tag=tag)

    async def write_part(self, entries: list[bytes], last: int) -> Part:
        part = Part(secrets.token_bytes(8), last, sum(map(len, entries)))
        await self.store.swap(part.name, self._seal_part(part, entries), None)
        return part

    async def rewrite_part(self, part: Part, entries: list[bytes]) -> None:
        """Puts a part where it is missing or may be damaged. A rival that wins has written the same entries."""
        stored = await self.store.get(part.name)
        with contextlib.suppress(Conflict):
            await self.store.swap(part.name, self._seal_part(part, entries), stored.tag if stored else None)

    async def read_part(self, part: Part) -> list[bytes]:
        return self._open_part(part, (await fetch(self.store, part.name)).data)

    async def is_worn(self, part: Part) -> bool:
        """Whether it is there, and lacks a sound copy."""
        if (stored := await self.store.get(part.name)) is None:
            return False
        with contextlib.suppress(Damaged):
            return not (is_twice(stored.data) and self._open_part(part, stored.data))
        return True

    def _seal_part(self, part: Part, entries: list[bytes]) -> bytes:
        return twice(seal(self.key(part.id), part.name, entries))

    def _open_part(self, part: Part, data: bytes) -> list[bytes]:
        return either(part.name, data, lambda copy: unseal(self.key(part.id), part.name, copy, list[bytes]))

    async def pages(self, tail: Tail, after: int = 0) -> AsyncIterator[list[bytes]]:
        """The entries past a position. A cluster that is running may merge a part away before it is read."""
        for part in tail.parts:
            if part.last > after:
                yield (await self.read_part(part))[after - part.last :]
        if tail.entries and tail.position > after:
            yield tail.entries[after - tail.position :]

    def seal(self, name: str, record: object) -> bytes:
        """For an object whose name is random. A draft that a crash leaves lacks that name, and so opens with no key."""
        return twice(seal(self.key(name.encode()), name, record))

    def unseal(self, name: str, data: bytes, kind: type[T]) -> T:
        return either(name, data, lambda copy: unseal(self.key(name.encode()), name, copy, kind))

    def key(self, salt: bytes) -> bytes:
        return hashlib.blake2b(
            salt, key=self.credentials.cluster_secret, person=b"efface-tail", digest_size=32
        ).digest()

    @cached_property
    def _sealed_credentials(self) -> bytes:
        public_key = X25519PublicKey.from_public_bytes(self._operator_key)
        return _SUITE.encrypt(msgspec.msgpack.encode(self.credentials), public_key, info=_FORMAT)


def link_of(raw: bytes) -> bytes:
    """Of an entry, in the log's hash chain."""
    return hashlib.sha256(raw).digest()


def new_origin() -> str:
    return secrets.token_hex(8)


def _either(data: bytes, decode: Callable[[bytes], T]) -> T:
    """The spare is found by its two ends, since the framing may be what is damaged. Earlier releases wrote none."""
    try:
        return decode(data)
    except ArchiveError:
        with contextlib.suppress(ArchiveError):
            return decode(data[data.find(_FORMAT, 1) : data.find(_SPARE_END)])
        raise


def _split(data: bytes, place: str) -> tuple[_Label, bytes]:
    try:
        if data.startswith(_FORMAT):
            return msgspec.msgpack.decode(data[len(_FORMAT) :], type=tuple[_Label, bytes])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        pass
    raise Damaged(place, "damaged, or is not a recovery bundle that this release reads")
