"""What must outlast the loss of a shard's latest writes: their deletions, and whose their records were.

Each shard's primary keeps these *facts* in small objects, its *sheets*, which are written once. They hold keyed digests
and numbers, and no id or content.

Whatever is done to them counts only if the object `gate` is found open afterwards. An empty mount point has no gate,
and a move closes it before it lists what to copy (models/facts.py).
"""

import contextlib
import re
import secrets
from enum import IntEnum
from typing import NamedTuple

from msgspec import Struct

from efface.base.tasks import paced, together
from efface.bundle.stores.objects import Conflict, ObjectStore

FOLDER = "facts"
OPEN = b"efface-facts-1\n"  # a gate that is closed goes on with a position of the log
PARALLEL = 16

_NAME = re.compile(rf"{FOLDER}/([0-9]+)/([0-9]+)-([0-9]+)-([0-9]+|new)-([0-9a-f]{{32}})")


class Did(IntEnum):
    """Of two facts with one version, the higher is the later."""

    WRITE = 0
    DELETE = 1
    FORGET = 2  # the record's marker, so that its id is free
    DELETE_ARTIFACT = 3
    REPLACE_ARTIFACT = 4  # one with children or a recipe. An artifact's facts go by their seqnos, not by these numbers


class Fact(Struct, array_like=True, frozen=True, gc=False):
    key: bytes
    did: Did
    version: int
    subjects: bytes | None = b""  # None once one of them is erased
    order: tuple[int, ...] = ()  # of a deletion: where it stands among the item's events (shard/facts/items.py)


Facts = dict[bytes, list[Fact]]  # by tenant


class Sheet(Struct, array_like=True, frozen=True):
    facts: Facts
    seqnos: dict[bytes, int]  # committed ones, of the tenants that were written last. Only the last sheet's count
    reloaded_at: int = 0  # the position at which the shard had last begun again. The next time voids the seqnos


class Name(NamedTuple):
    """Of a sheet. A shard's sort in the order in which they were made."""

    shard: int
    term: int
    serial: int
    id: str
    taken: int | None  # every snapshot with a higher number was begun after its facts. None until that is known

    @classmethod
    def new(cls, shard: int, term: int, serial: int, taken: int | None) -> "Name":
        return cls(shard, term, serial, secrets.token_hex(16), taken)

    def __str__(self) -> str:
        return (
            f"{FOLDER}/{self.shard}/{self.term}-{self.serial}-{'new' if self.taken is None else self.taken}-{self.id}"
        )


def gate_of(generation: int) -> str:
    return f"{FOLDER}/gate-{generation}"


async def names_in(store: ObjectStore, shard: int | None = None) -> list[Name]:
    found = filter(None, map(_NAME.fullmatch, await store.names(FOLDER if shard is None else f"{FOLDER}/{shard}")))
    return sorted(Name(int(m[1]), int(m[2]), int(m[3]), m[5], None if m[4] == "new" else int(m[4])) for m in found)


async def write_once(store: ObjectStore, name: Name, data: bytes) -> None:
    """If it is there already, an earlier try has written it."""
    with contextlib.suppress(Conflict):
        await store.swap(str(name), data, None)


async def close(store: ObjectStore, generation: int, position: int) -> None:
    """Until the move that is switching at this position of the log has ended."""
    gate = await store.get(gate_of(generation))
    await store.swap(gate_of(generation), b"%s%d" % (OPEN, position), gate.tag if gate else None)


async def copy(source: ObjectStore, target: ObjectStore) -> None:
    async def copy_one(name: Name) -> None:
        if stored := await source.get(str(name)):
            await write_once(target, name, stored.data)

    present = set(await names_in(target))
    async for some in paced([name for name in await names_in(source) if name not in present], PARALLEL):
        await together(*map(copy_one, some))
