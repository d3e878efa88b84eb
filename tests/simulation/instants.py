"""Stands for the loss of a cluster, or the death of a command, at every instant of an operation.

All that a loss leaves is the places as they are between two writes. So each such state is kept, with all that was
acknowledged before the next write, and the real restore is later run on every pair of places in it.
"""

import copy
from collections.abc import Callable
from dataclasses import dataclass
from itertools import product

from msgspec.structs import replace

from efface.base.config.settings import ConfigError
from efface.base.digests import unpack
from efface.bundle.stores.objects import ArchiveError
from efface.cluster.control import commands as c
from efface.snapshots.restore import doubts
from tests.fakes.objects import MemoryStore
from tests.simulation.clients import Clients
from tests.simulation.restoring import destroy, run_command


@dataclass
class Instant:
    objects: dict[str, dict[str, bytes]]  # by place
    acknowledged: set[str]  # the ids of erasures and tokens, and the digests of subjects that records have gained


class Instants:
    def __init__(self, clients: Clients) -> None:
        self._clients, self._world = clients, clients.world
        self.tokens: set[str] = set()
        self.subjects: set[str] = set()
        self.all: list[Instant] = []
        self._stores: dict[str, MemoryStore] = {}

    def watch(self, *stores: MemoryStore) -> None:
        for store in stores:
            self._stores[store.place] = store
            store._change = self._keeping(store._change)

    def _keeping(self, change: Callable[[], None]) -> Callable[[], None]:
        def keep_and_change() -> None:
            self.keep()
            change()

        return keep_and_change

    def keep(self) -> None:
        erasures = {erasure.id for erasure in self._clients.history.erasures.values() if erasure.id}
        objects = {place: dict(store.objects) for place, store in self._stores.items()}
        self.all.append(Instant(objects, erasures | self.tokens | self.subjects))

    async def restore_each(self, contents: list[str], bundles: list[str]) -> list[set[str]]:
        """Ends the cluster. Nothing acknowledged may be missing. Returns the bundles taken at each instant."""
        self.keep()
        destroy(self._world)
        taken = []
        for number, instant in enumerate(self.all):
            taken.append(set())
            for content, bundle in product(contents, bundles):
                if (kept := await self._restore(instant, content, bundle)) is not None:
                    lost = instant.acknowledged - kept
                    assert not lost, f"at instant {number}, {content} and {bundle} restore without {len(lost)}"
                    taken[-1].add(bundle)
        return taken

    async def _restore(self, instant: Instant, content: str, bundle: str) -> set[str] | None:
        world = copy.copy(self._world)
        world.stores = {place: MemoryStore(dict(objects), place) for place, objects in instant.objects.items()}
        settings = replace(world.config.settings, snapshot_dir=content, bundle_path=bundle)
        world.config = replace(world.config, settings=settings)
        try:
            pages, _ = await run_command(world, world.successor([world.member(99)]), None)
        except (ArchiveError, ConfigError) as refusal:
            assert doubts.WORD not in str(refusal), "these are the cluster's own places"
            return None
        commands = [command for page in pages for raw in page for command in c.decode(raw).commands]
        erasures = {command.digests.hex() for command in commands if isinstance(command, c.Erase)}
        gains = (command.subjects.values() for command in commands if isinstance(command, c.LogSubjects))
        subjects = {subject.hex() for gained in gains for packed in gained for subject in unpack(packed)}
        return erasures | subjects | {command.id for command in commands if isinstance(command, c.AddToken)}
