"""Faults of the snapshots' two places, for the schedules and for scenarios."""

import asyncio
import contextlib
import random
from collections.abc import Iterator
from unittest.mock import patch

from msgspec.structs import replace

from efface.api import schemas as s
from efface.base.errors import Refused, Unavailable
from efface.base.tasks import insist
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control.snapshots import ArchiveMove
from efface.snapshots.move.soundness import Soundness, Verdict
from tests.fakes.objects import MemoryStore
from tests.set_up import need
from tests.simulation.archive import SlowStore, places_of
from tests.simulation.machine import Machine
from tests.simulation.world import World

_WRITES = ("put", "replace", "swap", "append", "delete", "bury", "discard")


class Impaired:
    """One machine's mount of a store: read-only, or with writes that never return."""

    def __init__(self, store: MemoryStore, hangs: bool) -> None:
        self._store, self._hangs = store, hangs
        self.is_over = False

    def __getattr__(self, name: str) -> object:
        return self._refuse if name in _WRITES and not self.is_over else getattr(self._store, name)

    async def claim_part(self, _: str) -> "Impaired":
        return self

    async def _refuse(self, *_: object) -> None:
        while self._hangs and not self.is_over:
            await asyncio.sleep(0.5)
        raise ArchiveError(f"cannot use {self._store.place}: Read-only file system")


@contextlib.contextmanager
def impaired(machine: Machine, place: str, hangs: bool = False) -> Iterator[None]:
    machine.mounts[place] = mount = Impaired(machine.world.stores[place], hangs)
    try:
        yield
    finally:
        mount.is_over = True
        if machine.mounts.get(place) is mount:
            del machine.mounts[place]


@contextlib.contextmanager
def unmounted(world: World, *places: str) -> Iterator[list[SlowStore]]:
    """On every machine. Gives the empty mount points."""
    real = {place: world.stores[place] for place in places}
    world.stores |= {place: SlowStore(place, world.random) for place in places}
    try:
        yield [world.stores[place] for place in places]
    finally:
        world.stores |= real


def flip(store: MemoryStore, name: str, at: int) -> None:
    data = store.objects[name]
    store.objects[name] = data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


def rot(world: World, rng: random.Random) -> None:
    """Flips a bit in one of the archive's objects, or loses it."""
    kinds = ("content-", "keys/", "manifests/", "head")
    stores = [world.stores[place] for place in places_of(world)]
    if found := [(store, name) for store in stores for name in sorted(store.objects) if name.startswith(kinds)]:
        store, name = rng.choice(found)
        world.note(f"FAULT rot in {name}")
        if rng.random() < 0.4:
            del store.objects[name]
        else:
            flip(store, name, rng.randrange(len(store.objects[name])))


async def move(world: World, snapshots: bool = True, bundle: bool = True, abandon: bool = False) -> str:
    """To new places. Returns the operation, or nothing if that is not known."""
    kinds = {"snapshots": snapshots, "bundle": bundle}
    places = [f"/{kind}-{len(world.stores)}" if wanted else None for kind, wanted in kinds.items()]
    world.stores |= {place: SlowStore(place, world.random) for place in places if place}
    if snapshots and "://" not in (left := places_of(world)[0]):  # a move waits for the writers only of a bucket
        world.stores[left].heeds_claims = True
    with contextlib.suppress(Refused, Unavailable):
        return (await world.ask("move_snapshots", request=s.Places(*places, abandon))).operation
    return ""


async def move_to(world: World, request: s.Places) -> s.Operation:
    """Makes those of the places that do not exist, and waits for the move to end."""
    for place in filter(None, (request.snapshot_dir, request.bundle_path)):
        world.stores.setdefault(place, SlowStore(place, world.random))
    name = (await insist(lambda: world.ask("move_snapshots", request=request))).operation
    while (operation := await insist(lambda: world.ask("get_operation", id=name))).state == "running":
        await asyncio.sleep(0.2)
    return operation


def away_while_checked(world: World) -> contextlib.AbstractContextManager[object]:
    """The bundle is unmounted while the leader checks whether to abandon it, and is back just after."""
    judge = Soundness.judge

    async def check(self: Soundness, move: ArchiveMove) -> Verdict:
        with unmounted(world, places_of(world)[1]):
            verdict = await judge(self, move)
        need(verdict == "lost", "the bundle to be abandoned")
        return verdict

    return patch.object(Soundness, "judge", check)


def adopt_places(world: World) -> None:
    """What an operator does after a move: new nodes and a restore are given the places that are in force."""
    snapshot_dir, bundle_path = places_of(world)
    settings = replace(world.config.settings, snapshot_dir=snapshot_dir, bundle_path=bundle_path)
    world.config = replace(world.config, settings=settings)
