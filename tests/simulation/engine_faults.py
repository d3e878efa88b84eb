"""Faults inside a node's engine, for the schedules."""

import random
from unittest import mock

from efface.cluster.keys.replica_keys import FOLDER, manifest_of
from efface.engine.slice import Copied, Slice, Stubs
from tests.simulation.loop import current
from tests.simulation.machine import Machine


class ShortMemory:
    """The next write of a node that is `short` fails half-way: stored, and not in all that is kept in memory."""

    def __init__(self, rng: random.Random) -> None:
        self.short: set[str] = set()
        admit = Slice.admit

        def admit_or_fail(slice_: Slice, *given):
            if (node := current().name.partition("/")[0]) not in self.short or isinstance(given[0], Copied | Stubs):
                return admit(slice_, *given)
            self.short.discard(node)
            owner, step = rng.choice([(slice_.catalog, "enter"), (slice_.index, "hide"), (slice_.index, "add")])
            with mock.patch.object(owner, step, side_effect=MemoryError):
                return admit(slice_, *given)

        Slice.admit = admit_or_fail


def shards_of(machine: Machine, manifests: bool = False) -> dict[str, bytes]:
    """With `manifests` it stands for a copy of the whole disk that is too young for the node to notice."""
    folders = (f"{FOLDER}/", f"{manifest_of(FOLDER)}/")[: 1 + manifests]
    return {path: machine.disk.read_file(path) for path in machine.disk.paths() if path.startswith(folders)}


def put_back(machine: Machine, shards: dict[str, bytes]) -> None:
    """The machine must be down."""
    machine.disk.remove_tree(FOLDER)
    for path, data in shards.items():
        machine.disk.write_file(path, data)
