"""Faults inside a node's engine, for the schedules."""

import asyncio
import random
from unittest import mock

from efface.cluster.keys.replica_keys import FOLDER
from efface.engine.slice import Slice
from tests.simulation.loop import current
from tests.simulation.machine import Machine


class ShortMemory:
    """The next write of a node that is `short` fails half-way: stored, and not in all that is kept in memory."""

    def __init__(self, rng: random.Random) -> None:
        self.short: set[str] = set()
        admit = Slice.admit

        def admit_or_fail(slice_: Slice, items):
            if (node := current().name.partition("/")[0]) not in self.short:
                return admit(slice_, items)
            self.short.discard(node)
            owner, step = rng.choice([(slice_.catalog, "enter"), (slice_.index, "hide"), (slice_.index, "add")])
            with mock.patch.object(owner, step, side_effect=MemoryError):
                return admit(slice_, items)

        Slice.admit = admit_or_fail


def shards_of(machine: Machine) -> dict[str, bytes]:
    return {path: machine.disk.read_file(path) for path in machine.disk.paths() if path.startswith(f"{FOLDER}/")}


def put_back(machine: Machine, shards: dict[str, bytes]) -> None:
    """The machine must be down."""
    machine.disk.remove_tree(FOLDER)
    for path, data in shards.items():
        machine.disk.write_file(path, data)


async def outdated_shards(machine: Machine) -> dict[str, bytes] | None:
    """A copy of the folder after which each store process has run for some seconds, if other faults allow."""
    old = shards_of(machine)
    await asyncio.sleep(5)
    now, ages = shards_of(machine), [path for path in old if "/age-" in path]

    def count(raw: bytes) -> int:
        return int.from_bytes(raw[:8], "little")

    has_run = all(count(now.get(path, b"")) >= count(old[path]) + 3 for path in ages)
    return old if has_run and len(ages) == machine.config.settings.stores else None
