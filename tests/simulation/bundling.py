"""What a test may do to a simulated cluster's recovery bundle, and what it can read there."""

import asyncio
import contextlib
from collections.abc import Iterator

from efface.base.net.rpc import Address
from efface.bundle.recovery_log.runs import whole_tail
from efface.bundle.tail import Bundle
from efface.cluster.control import commands as c
from efface.cluster.control.calls import Propose
from tests.fakes.control_store import Entries
from tests.simulation.archive import SlowStore
from tests.simulation.storage import Databases
from tests.simulation.world import World


def bundle_store(world: World) -> SlowStore:
    return world.stores[world.config.settings.bundle_path]


def copy_of_bundle(world: World) -> Bundle:
    """As it is at this moment. Reading it takes no time."""
    return Bundle.of(world.config, bundle_store(world).copy())


async def bundled_log(world: World) -> list[bytes]:
    bundle = copy_of_bundle(world)
    return [raw async for page in bundle.pages(await whole_tail(bundle)) for raw in page]


async def bundled(world: World, kind: type) -> list[c.Command]:
    return [each for raw in await bundled_log(world) for each in c.decode(raw).commands if isinstance(each, kind)]


@contextlib.contextmanager
def bundle_away(world: World, *nodes: str, unmounted: bool = False) -> Iterator[None]:
    """For these nodes, or for all. It gives errors, or else its mount point is an empty folder."""
    place, machines = world.config.settings.bundle_path, [world.machines[name] for name in nodes or world.machines]
    instead = SlowStore(place, world.random)
    instead.trouble = 0.0 if unmounted else 1.0
    for machine in machines:
        machine.mounts[place] = instead
    yield
    for machine in machines:
        if machine.mounts.get(place) is instead:
            del machine.mounts[place]


async def do_without(world: World) -> None:
    """Leaves the cluster as an earlier release did if each machine had a folder of its own in `bundle_path`."""
    place, log = world.config.settings.bundle_path, world.machines["n1"].ends[Address("n1", "log")]
    decision = Propose([c.ShareBundle(world.etcd.state.bundle.decided_at, "", ())])
    for machine in world.machines.values():
        machine.mounts[place] = SlowStore(place, world.random)
    await world.loop.start(log.process, log.handlers[Propose](decision))
    await asyncio.sleep(0.5)  # until every node has the entry


class Backup:
    """Of every node's data folder, etcd's included. With no world, of folders that are empty."""

    def __init__(self, world: World | None = None) -> None:
        self.entries, machines = Entries(), world.machines if world else {}
        self.images = {name: (m.disk.image(), m.databases.after_kill()) for name, m in machines.items()}
        if world:
            real = world.etcd.entries
            self.entries.raw, self.entries.tip, self.entries.trimmed = list(real.raw), real.tip, real.trimmed


@contextlib.contextmanager
def running_on(world: World, backup: Backup) -> Iterator[None]:
    """All nodes start again from it, and afterwards from their own folders. No peer can tell them that it is old."""
    machines, own = list(world.machines.values()), {}
    for machine in machines:
        machine.kill(power=True)
        own[machine] = machine.disk, machine.databases, machine.disk_is_current
        machine.disk, machine.databases = backup.images.get(machine.name) or (machine.new_drive(), Databases())
        machine.disk_is_current = True
    assert world.etcd.state.shards  # the checks go on judging by this state
    entries, world.etcd.entries = world.etcd.entries, backup.entries
    for machine in machines:
        machine.start()
    yield
    world.etcd.entries = entries
    for machine in machines:
        machine.kill(power=True)
        machine.disk, machine.databases, machine.disk_is_current = own[machine]
        machine.start()
