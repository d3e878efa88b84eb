"""What must outlast the loss of a shard's latest writes: their deletions, and whose their records were.

Each shard's primary puts these *facts* into the recovery log (entries.py). Its checkpoint is one object, the *binder*,
which it replaces by compare-and-swap. That holds a few facts, and the rest are in *sheets*, which are written once.
Facts are keyed digests and numbers, with no id or content. The binder has each sheet's key, or that of an *index* which
has them. So it shows which are missing, and nobody can read one that it has dropped. A second object has the binder's
count of writes. It is written after the binder, and shows one that was put back alone.

Any node's folder opens a binder, so its primary signs it with a key that lies on no disk, and it has each sheet's hash.

Whatever is done to them counts only if the object `gate` is found open afterwards. An empty mount point has no gate,
and a move closes it before it lists what to copy (models/facts.py).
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
from msgspec import Meta, Struct, msgpack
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
UNINDEXED = 256  # the most keys and hashes that a binder holds itself

_NAME = re.compile(rf"({FOLDER}|{COUNTS})/[0-9]+/(binder|[0-9a-f]{{32}})")
_AGE = struct.Struct(">QQ")  # in the open before a binder: a position of the log, and a count of its writer's writes
_SIGNATURE_BYTES = 64
_Count = Annotated[int, Meta(ge=0, lt=1 << 62)]


class Did(IntEnum):
    """Of two facts with one version, the higher is the later."""

    WRITE = 0
    DELETE = 1
    FORGET = 2  # the record's marker, so that its id is free
    DELETE_ARTIFACT = 3
    REPLACE_ARTIFACT = 4  # one with children or a recipe. An artifact's facts go by their seqnos, not by these numbers
    NAME_SUBJECTS = 5  # all that an artifact has, at a post over an earlier version


class Fact(Struct, array_like=True, frozen=True, gc=False):
    key: bytes
    did: Did
    version: int
    subjects: bytes | None = b""  # None once one of them is erased
    order: tuple[int, ...] = ()  # of a deletion: where it stands among the item's events (shard/facts/items.py)
    had_text: bool = False  # of a write. If that is lost, a registration alone does not make up for it


Facts = dict[bytes, list[Fact]]  # by tenant
Get = Callable[[str], Awaitable[Stored | None]]


class Commit(Struct, array_like=True, frozen=True):
    """The last that a client may have been told of. A replica that lacks it is old."""

    seqnos: dict[bytes, int] = {}  # of its tenant. 0.3.0 had eight
    last_change: tuple[int, int] = (0, 0)  # its term and ticket
    reloaded_at: int = 0  # the position at which the shard had last begun again. The next time voids it


class Index(Struct, array_like=True, frozen=True):
    """Those fields of a binder that grow with its shard."""

    sheets: dict[bytes, int | None] = {}
    carbons: dict[bytes, int | None] = {}
    hashes: dict[bytes, bytes] = {}

    def __len__(self) -> int:
        return len(self.sheets) + len(self.carbons) + len(self.hashes)

    def beyond(self, other: "Index") -> "Index | None":
        """None if the other has anything that this has not."""
        pairs = list(zip(astuple(self), astuple(other), strict=True))
        if not all(theirs.items() <= ours.items() for ours, theirs in pairs):
            return None
        rest: list[Any] = [{key: ours[key] for key in ours if key not in theirs} for ours, theirs in pairs]
        return Index(*rest)


class Binder(Struct, array_like=True, frozen=True):
    term: int = 0
    writer: bytes = b""  # random for each primary
    recent: Facts = {}
    # By key. Every snapshot with a higher number was begun after the sheet's facts. None until that is known.
    sheets: dict[bytes, int | None] = {}
    seqnos: dict[bytes, int] = {}  # with `reloaded_at` and `last_change`, its `commit`
    reloaded_at: int = 0
    has_gap: bool = False  # facts were lost, and have yet to be saved again
    lacks_forgotten: bool = False  # those may have been of forgotten records, which no slice can tell again
    settled_term: int = 0  # all deletions of earlier terms have facts, also those that were never acknowledged
    carbons: dict[bytes, int | None] = {}  # as `sheets` (carbons.py)
    archive: str = ""  # the marker of the snapshots that they add to. Empty while the shard makes none
    builds_on: int = 0  # the carbons and a snapshot with a lower number may both lack a write
    count: int = 0  # of the writes that have changed its `substance`
    last_change: tuple[int, int] = (0, 0)
    signer: bytes = b""  # its primary's public key. 0.3.0 did not sign
    hashes: dict[bytes, bytes] = {}  # by the `keys`. One that 0.3.0 has listed lacks it until a primary has read that
    index: bytes = b""  # its key, if there is one. In the bundle, the binder leaves out what that has
    entry_keys: dict[bytes, bytes] = {}  # the private halves, by the public ones
    folded: tuple[int, int, int] = (0, 0, 0)  # it has the entries through this generation, term and number
    folded_by: bytes = b""  # the signer then. Later entries are under that key, or a later one
    forgotten_by: int = 0  # a position by which all that `lacks_forgotten` is of had gone. 0 if that is not known
    # By earlier term that has a witness: its last entry that was found, and the count with which it left the binder.
    ends: Annotated[dict[int, tuple[int, int]], since(7)] = {}

    @property
    def commit(self) -> Commit:
        return Commit(self.seqnos, self.last_change, self.reloaded_at)

    def with_commit(self, commit: Commit) -> "Binder":
        return replace(self, seqnos=commit.seqnos, last_change=commit.last_change, reloaded_at=commit.reloaded_at)

    @property
    def listing(self) -> Index:
        return Index(self.sheets, self.carbons, self.hashes)

    def listing_only(self, listing: Index) -> "Binder":
        return replace(self, sheets=listing.sheets, carbons=listing.carbons, hashes=listing.hashes)

    @property
    def substance(self) -> tuple[object, ...]:
        """An old copy that differs in this must not pass for the latest."""
        listed = self.recent, self.sheets, self.carbons, self.entry_keys
        return *listed, self.has_gap, self.lacks_forgotten, self.forgotten_by, self.builds_on, self.commit

    @property
    def keys(self) -> set[bytes]:
        """Of all the objects that it lists."""
        return {*self.sheets, *self.carbons, *map(items_key, self.carbons), *filter(None, [self.index])}

    def checked(self, key: bytes, stored: Stored | None) -> Stored | None:
        """The object as it was written, if it is or one of its two copies is. Otherwise it is made empty, as damage."""
        if not stored or (key not in self.hashes and key in self.keys):
            return stored
        data, half = stored.data, len(stored.data) // 2
        if hash_of(data) == self.hashes.get(key):
            return stored
        mended = (twice(copy) for copy in (data[:half], data[half:]))
        return Stored(next((each for each in mended if hash_of(each) == self.hashes.get(key)), b""), stored.tag)


def hash_of(sheet: bytes) -> bytes:
    return hashlib.sha256(sheet).digest()[:16]


def items_key(carbon: bytes) -> bytes:
    """The other of a carbon's two objects."""
    return carbon + b"items"


def binder_of(shard: int) -> str:
    return f"{FOLDER}/{shard}/binder"


def count_of(shard: int) -> str:
    return f"{COUNTS}/{shard}/binder"


def seal_count(bundle: Bundle, shard: int, count: int) -> bytes:
    return _AGE.pack(count, 0) + bundle.seal(count_of(shard), count)


def open_count(bundle: Bundle, shard: int, stored: Stored | None) -> int:
    """0 if it is missing or damaged. It is written after the binder, and so must be read before it."""
    with contextlib.suppress(Damaged, ValueError):
        return bundle.unseal(count_of(shard), stored.data[_AGE.size :], _Count) if stored else 0
    return 0


def sheet_of(shard: int, key: bytes) -> str:
    return f"{FOLDER}/{shard}/{hashlib.blake2b(key, digest_size=16, person=b'efface-sheet').hexdigest()}"


def gate_of(generation: int) -> str:
    return f"{FOLDER}/gate-{generation}"


def seal_binder(bundle: Bundle, shard: int, binder: Binder, age: tuple[int, int], key: Ed25519PrivateKey) -> bytes:
    encoded = msgpack.encode(binder)
    return _AGE.pack(*age) + bundle.seal(binder_of(shard), key.sign(hashlib.sha256(encoded).digest()) + encoded)


def open_binder(bundle: Bundle, shard: int, stored: Stored | None) -> Binder | None:
    """None if it is missing or damaged, or its `signer` has not signed it. Only the log tells whose key that is."""
    if not stored:
        return None
    with contextlib.suppress(Damaged, InvalidSignature, ValueError):
        found = bundle.unseal(binder_of(shard), stored.data[_AGE.size :], cast(type[Binder | bytes], Binder | bytes))
        if isinstance(found, Binder):  # of 0.3.0
            return replace(found, signer=b"")
        signature, encoded = found[:_SIGNATURE_BYTES], found[_SIGNATURE_BYTES:]
        binder = msgpack.decode(encoded, type=Binder)
        Ed25519PublicKey.from_public_bytes(binder.signer).verify(signature, hashlib.sha256(encoded).digest())
        return binder
    return None


def seal_index(key: bytes, index: Index) -> bytes:
    return twice(seal(key, "index", index))


def with_index(binder: Binder, stored: Stored | None) -> Binder | None:
    """None if that is missing or damaged."""
    if stored := binder.checked(binder.index, stored):
        with contextlib.suppress(Damaged):
            index = either("index", stored.data, lambda copy: unseal(binder.index, "index", copy, Index))
            both = zip(astuple(index), astuple(binder.listing), strict=True)
            return binder.listing_only(Index(*(older | newer for older, newer in both)))
    return None


async def read_binder(bundle: Bundle, shard: int, get: Get) -> tuple[Binder | None, Stored | None]:
    """With all that its index lists. Its primary may be replacing that, so it is lost only if the binder stays."""
    before = None
    while True:
        stored = await get(binder_of(shard))
        if not ((binder := open_binder(bundle, shard, stored)) and binder.index):
            return binder, stored
        if whole := with_index(binder, await get(sheet_of(shard, binder.index))):
            return whole, stored
        if stored == before:
            return replace(binder, index=b"", has_gap=True, archive=""), stored
        before = stored


async def names_in(store: ObjectStore, shard: int | None = None) -> list[str]:
    folders = (FOLDER, COUNTS) if shard is None else (f"{FOLDER}/{shard}",)
    return sorted([name for folder in folders for name in await store.names(folder) if _NAME.fullmatch(name)])


async def close(store: ObjectStore, generation: int, position: int) -> None:
    """Until the move that is switching at this position of the log has ended, or for good if the generation has."""
    gate = await store.get(gate_of(generation))
    await store.swap(gate_of(generation), b"%s%d" % (OPEN, position), gate.tag if gate else None)


async def copy(source: ObjectStore, target: ObjectStore) -> None:
    """A binder replaces one that an earlier try has left, and never one that a primary has written since."""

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
