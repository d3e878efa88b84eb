"""What must outlast the loss of a shard's latest writes: their deletions, and whose their records were.

Each shard's primary puts these *recovery records* into the recovery log (entries.py). Its checkpoint is one object, the
*recovery manifest*, which it replaces by compare-and-swap. That holds a few recovery records, and the rest are in
*recovery segments*, which are written once. Recovery records are keyed digests and numbers, with no id or content. The
manifest has each segment's key, or that of an *index* which has them. So it shows which are missing, and nobody can
read one that it has dropped. A second object has the manifest's count of writes. It is written after the manifest, and
shows one that was put back alone.

Any node's folder opens a manifest, so its primary signs it with a key that lies on no disk, and it has each segment's
hash.

Whatever is done to them counts only if the object `gate` is found open afterwards. An empty mount point has no gate,
and a move closes it before it lists what to copy (models/recovery_records.py).
"""

import contextlib
import hashlib
import re
import struct
from collections.abc import Awaitable, Callable
from enum import IntEnum
from typing import Annotated, Any, cast

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec import Meta, Struct, field, msgpack
from msgspec.structs import astuple, replace

from efface.base.tasks import paced, together
from efface.base.versions import since
from efface.bundle.copies import Damaged, either, twice
from efface.bundle.sealing import seal, unseal
from efface.bundle.stores.objects import Conflict, ObjectStore, Stored
from efface.bundle.tail import Bundle

FOLDER = "facts"
COUNTS = "counts"  # not under FOLDER, which may be put back as a whole
OPEN = b"efface-facts-1\n"  # a gate that is closed goes on with a position of the log
PARALLEL = 16
DELETION_ORDER = 5  # numbers in a deletion's `order`. Its last cascade may follow them, or a hidden record's aliases
UNINDEXED = 256  # the most keys and hashes that a recovery manifest holds itself

_NAME = re.compile(rf"({FOLDER}|{COUNTS})/[0-9]+/(binder|[0-9a-f]{{32}})")
_AGE = struct.Struct(">QQ")  # in the open before a manifest: a position of the log, and a count of its writer's writes
_SIGNATURE_BYTES = 64
_Count = Annotated[int, Meta(ge=0, lt=1 << 62)]
_RECOVERY_RECORD_BYTES = 32


class Did(IntEnum):
    """Of two recovery records with one version, the higher is the later."""

    WRITE = 0
    DELETE = 1
    FORGET = 2  # the record's marker, so that its id is free
    DELETE_ARTIFACT = 3
    # One with children or a recipe. An artifact's recovery records go by their seqnos, not by these numbers.
    REPLACE_ARTIFACT = 4
    NAME_SUBJECTS = 5  # all that an artifact has, at a post over an earlier version


class RecoveryRecord(Struct, array_like=True, frozen=True, gc=False):
    key: bytes
    did: Did
    version: int
    subjects: bytes | None = b""  # None once one of them is erased
    order: tuple[int, ...] = ()  # of a deletion: where it stands among the item's events (shard/recovery/items.py)
    had_text: bool = False  # of a write. If that is lost, a registration alone does not make up for it


RecoveryRecords = dict[bytes, list[RecoveryRecord]]  # by tenant
Get = Callable[[str], Awaitable[Stored | None]]


class Commit(Struct, array_like=True, frozen=True):
    """The last that a client may have been told of. A replica that lacks it is old."""

    seqnos: dict[bytes, int] = {}  # of its tenant. 0.3.0 had eight
    last_change: tuple[int, int] = (0, 0)  # its term and ticket
    reloaded_at: int = 0  # the position at which the shard had last begun again. The next time voids it


class Index(Struct, array_like=True, frozen=True):
    """Those fields of a recovery manifest that grow with its shard."""

    recovery_segments: dict[bytes, int | None] = field(name="sheets", default_factory=dict)
    write_backups: dict[bytes, int | None] = field(name="carbons", default_factory=dict)
    hashes: dict[bytes, bytes] = {}

    def __len__(self) -> int:
        return len(self.recovery_segments) + len(self.write_backups) + len(self.hashes)

    def beyond(self, other: "Index") -> "Index | None":
        """None if the other has anything that this has not."""
        pairs = list(zip(astuple(self), astuple(other), strict=True))
        if not all(theirs.items() <= ours.items() for ours, theirs in pairs):
            return None
        rest: list[Any] = [{key: ours[key] for key in ours if key not in theirs} for ours, theirs in pairs]
        return Index(*rest)


class RecoveryManifest(Struct, array_like=True, frozen=True):
    term: int = 0
    writer: bytes = b""  # random for each primary
    recent: RecoveryRecords = {}
    # By key. Every snapshot with a higher number was begun after the segment's recovery records. None until that is
    # known.
    recovery_segments: dict[bytes, int | None] = field(name="sheets", default_factory=dict)
    seqnos: dict[bytes, int] = {}  # with `reloaded_at` and `last_change`, its `commit`
    reloaded_at: int = 0
    has_gap: bool = False  # recovery records were lost, and have yet to be saved again
    lacks_forgotten: bool = False  # those may have been of forgotten records, which no slice can tell again
    # All deletions of earlier terms have recovery records, also those that were never acknowledged.
    settled_term: int = 0
    # As `recovery_segments` (write_backups.py).
    write_backups: dict[bytes, int | None] = field(name="carbons", default_factory=dict)
    archive: str = ""  # the marker of the snapshots that they add to. Empty while the shard makes none
    builds_on: int = 0  # the write backups and a snapshot with a lower number may both lack a write
    count: int = 0  # of the writes that have changed its `substance`
    last_change: tuple[int, int] = (0, 0)
    signer: bytes = b""  # its primary's public key. 0.3.0 did not sign
    hashes: dict[bytes, bytes] = {}  # by the `keys`. One that 0.3.0 has listed lacks it until a primary has read that
    index: bytes = b""  # its key, if there is one. In the bundle, the recovery manifest leaves out what that has
    entry_keys: dict[bytes, bytes] = {}  # the private halves, by the public ones
    folded: tuple[int, int, int] = (0, 0, 0)  # it has the entries through this generation, term and number
    folded_by: bytes = b""  # the signer then. Later entries are under that key, or a later one
    forgotten_by: int = 0  # a position by which all that `lacks_forgotten` is of had gone. 0 if that is not known
    # By earlier term that has a witness: its last entry that was found, and the count with which it left the manifest.
    ends: Annotated[dict[int, tuple[int, int]], since(7)] = {}

    @property
    def commit(self) -> Commit:
        return Commit(self.seqnos, self.last_change, self.reloaded_at)

    def with_commit(self, commit: Commit) -> "RecoveryManifest":
        return replace(self, seqnos=commit.seqnos, last_change=commit.last_change, reloaded_at=commit.reloaded_at)

    @property
    def listing(self) -> Index:
        return Index(self.recovery_segments, self.write_backups, self.hashes)

    def listing_only(self, listing: Index) -> "RecoveryManifest":
        return replace(
            self,
            recovery_segments=listing.recovery_segments,
            write_backups=listing.write_backups,
            hashes=listing.hashes,
        )

    @property
    def substance(self) -> tuple[object, ...]:
        """An old copy that differs in this must not pass for the latest."""
        listed = self.recent, self.recovery_segments, self.write_backups, self.entry_keys
        return *listed, self.has_gap, self.lacks_forgotten, self.forgotten_by, self.builds_on, self.commit

    @property
    def keys(self) -> set[bytes]:
        """Of all the objects that it lists."""
        return {
            *self.recovery_segments,
            *self.write_backups,
            *map(items_key, self.write_backups),
            *filter(None, [self.index]),
        }

    def checked(self, key: bytes, stored: Stored | None) -> Stored | None:
        """The object as it was written, if it is or one of its two copies is. Otherwise it is made empty, as damage."""
        if not stored or (key not in self.hashes and key in self.keys):
            return stored
        data, half = stored.data, len(stored.data) // 2
        if hash_of(data) == self.hashes.get(key):
            return stored
        mended = (twice(copy) for copy in (data[:half], data[half:]))
        return Stored(next((each for each in mended if hash_of(each) == self.hashes.get(key)), b""), stored.tag)


def weight_of(recovery_record: RecoveryRecord) -> int:
    """About its bytes."""
    return _RECOVERY_RECORD_BYTES + len(recovery_record.subjects or b"")


def weight_of_all(recovery_records: RecoveryRecords) -> int:
    return sum([weight_of(recovery_record) for some in recovery_records.values() for recovery_record in some])


def hash_of(segment: bytes) -> bytes:
    return hashlib.sha256(segment).digest()[:16]


def items_key(write_backup: bytes) -> bytes:
    """The other of a write backup's two objects."""
    return write_backup + b"items"


def manifest_of(shard: int) -> str:
    return f"{FOLDER}/{shard}/binder"


def count_of(shard: int) -> str:
    return f"{COUNTS}/{shard}/binder"


def seal_count(bundle: Bundle, shard: int, count: int) -> bytes:
    return _AGE.pack(count, 0) + bundle.seal(count_of(shard), count)


def open_count(bundle: Bundle, shard: int, stored: Stored | None) -> int:
    """0 if it is missing or damaged. It is written after the recovery manifest, and so must be read before it."""
    with contextlib.suppress(Damaged, ValueError):
        return bundle.unseal(count_of(shard), stored.data[_AGE.size :], _Count) if stored else 0
    return 0


def recovery_segment_of(shard: int, key: bytes) -> str:
    return f"{FOLDER}/{shard}/{hashlib.blake2b(key, digest_size=16, person=b'efface-sheet').hexdigest()}"


def gate_of(generation: int) -> str:
    return f"{FOLDER}/gate-{generation}"


def seal_manifest(
    bundle: Bundle, shard: int, manifest: RecoveryManifest, age: tuple[int, int], key: Ed25519PrivateKey
) -> bytes:
    encoded = msgpack.encode(manifest)
    return _AGE.pack(*age) + bundle.seal(manifest_of(shard), key.sign(hashlib.sha256(encoded).digest()) + encoded)


def open_manifest(bundle: Bundle, shard: int, stored: Stored | None) -> RecoveryManifest | None:
    """None if it is missing or damaged, or its `signer` has not signed it. Only the log tells whose key that is."""
    if not stored:
        return None
    with contextlib.suppress(Damaged, InvalidSignature, ValueError):
        found = bundle.unseal(
            manifest_of(shard), stored.data[_AGE.size :], cast(type[RecoveryManifest | bytes], RecoveryManifest | bytes)
        )
        if isinstance(found, RecoveryManifest):  # of 0.3.0
            return replace(found, signer=b"")
        signature, encoded = found[:_SIGNATURE_BYTES], found[_SIGNATURE_BYTES:]
        manifest = msgpack.decode(encoded, type=RecoveryManifest)
        Ed25519PublicKey.from_public_bytes(manifest.signer).verify(signature, hashlib.sha256(encoded).digest())
        return manifest
    return None


def seal_index(key: bytes, index: Index) -> bytes:
    return twice(seal(key, "index", index))


def with_index(manifest: RecoveryManifest, stored: Stored | None) -> RecoveryManifest | None:
    """None if that is missing or damaged."""
    if stored := manifest.checked(manifest.index, stored):
        with contextlib.suppress(Damaged):
            index = either("index", stored.data, lambda copy: unseal(manifest.index, "index", copy, Index))
            both = zip(astuple(index), astuple(manifest.listing), strict=True)
            return manifest.listing_only(Index(*(older | newer for older, newer in both)))
    return None


async def read_manifest(bundle: Bundle, shard: int, get: Get) -> tuple[RecoveryManifest | None, Stored | None]:
    """With all that its index lists. Its primary may be replacing that, so it is lost only if the manifest stays."""
    before = None
    while True:
        stored = await get(manifest_of(shard))
        if not ((manifest := open_manifest(bundle, shard, stored)) and manifest.index):
            return manifest, stored
        if whole := with_index(manifest, await get(recovery_segment_of(shard, manifest.index))):
            return whole, stored
        if stored == before:
            return replace(manifest, index=b"", has_gap=True, archive=""), stored
        before = stored


async def names_in(store: ObjectStore, shard: int | None = None) -> list[str]:
    folders = (FOLDER, COUNTS) if shard is None else (f"{FOLDER}/{shard}",)
    return sorted([name for folder in folders for name in await store.names(folder) if _NAME.fullmatch(name)])


async def close(store: ObjectStore, generation: int, position: int) -> None:
    """Until the move that is switching at this position of the log has ended, or for good if the generation has."""
    gate = await store.get(gate_of(generation))
    await store.swap(gate_of(generation), b"%s%d" % (OPEN, position), gate.tag if gate else None)


async def copy(source: ObjectStore, target: ObjectStore) -> None:
    """A recovery manifest replaces one that an earlier try has left, and never one that a primary has written since."""

    async def copy_one(name: str) -> None:
        old, new = await target.get(name) if name in present else None, await source.get(name)
        if new and (not old or old.data[: _AGE.size] < new.data[: _AGE.size]):
            try:
                await target.swap(name, new.data, old.tag if old else None)
            except Conflict:
                present.add(name)
                await copy_one(name)

    present = set(await names_in(target))
    due = [name for name in await names_in(source) if name not in present or name.endswith("binder")]
    async for some in paced(due, PARALLEL):
        await together(*map(copy_one, some))
