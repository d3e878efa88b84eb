"""The one object of the recovery log that is ever replaced. Each place has its own (models/recovery_log.py).

A write counts only if the gate is found open afterwards. So whoever changes the gate and then reads the log finds all
that was acknowledged under the old gate, and needs to know nothing of who writes.
"""

import contextlib
import secrets
from collections.abc import Callable
from typing import NamedTuple

from msgspec import Struct
from msgspec.structs import replace

from efface.bundle.copies import Damaged
from efface.bundle.stores.objects import Conflict, Stored
from efface.bundle.tail import Bundle

FOLDER = "recovery-log"
GATE = f"{FOLDER}/gate"


class Gate(Struct, array_like=True, frozen=True):
    origin: str
    generation: int
    is_open: bool = False  # a claim closes it for good, and a move while it switches
    position: int = 0  # the fence: nothing is acknowledged by a process that has not applied the control log so far
    start: tuple[int, bytes] = (0, b"")  # the position and link of the last start on disks that may have been old
    epoch: str = ""  # random. A segment in a folder takes appends only under the epoch in which it was begun
    mirror: str = ""  # random for each time that a mirror joins
    adoption: str = ""  # as in the tail, so that a copy of a cluster leaves the original's mirrors alone


class Seen(NamedTuple):
    gate: Gate | None  # None if it is missing or damaged
    tag: str | None


def new_epoch() -> str:
    return secrets.token_hex(8)


def decode(bundle: Bundle, stored: Stored | None) -> Gate | None:
    with contextlib.suppress(Damaged):
        return bundle.unseal(GATE, stored.data, Gate) if stored else None
    return None


async def read(bundle: Bundle) -> Seen:
    stored = await bundle.store.get(GATE)
    return Seen(decode(bundle, stored), stored.tag if stored else None)


async def swap(bundle: Bundle, gate: Gate, tag: str | None) -> None:
    await bundle.store.swap(GATE, bundle.seal(GATE, gate), tag)


async def change(bundle: Bundle, edit: Callable[[Gate | None], Gate | None]) -> Gate | None:
    """Returns the gate as it is then. An edit that gives None, or changes nothing, costs no write."""
    while True:
        gate, tag = await read(bundle)
        if (changed := edit(gate)) is None or changed == gate:
            return gate
        with contextlib.suppress(Conflict):
            await swap(bundle, changed, tag)
            return changed


async def close(bundle: Bundle, origin: str, generation: int, position: int = 0) -> None:
    """For a claim of this generation, or for its move that is switching at this position."""

    def closed(gate: Gate | None) -> Gate | None:
        if not gate or gate.origin != origin or gate.generation < generation:
            return Gate(origin, generation, epoch=new_epoch(), position=position, mirror=gate.mirror if gate else "")
        if gate.generation > generation:
            return None
        return replace(gate, is_open=False, position=max(gate.position, position), epoch=new_epoch())

    await change(bundle, closed)
