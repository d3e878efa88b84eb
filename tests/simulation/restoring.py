"""Runs the real `efface restore` on a simulated cluster's places. Only the writing of folders is stood in for."""

import asyncio
import copy
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any, BinaryIO
from unittest.mock import patch

from efface.base.tasks import insist
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import DATABASE, LocalLog
from efface.snapshots import restore as real
from efface.snapshots import seed
from tests.simulation.clients import Clients
from tests.simulation.etcd import Etcd
from tests.simulation.machine import EPOCH_MS
from tests.simulation.settling import unwhole
from tests.simulation.world import World


async def take_snapshot(clients: Clients) -> tuple[str, int]:
    """Returns its id, and the moment before it began."""
    while True:
        began = clients.history.tick()
        taken = await insist(lambda: clients.read("create_snapshot"))
        state = "running"
        while taken and state == "running":
            await asyncio.sleep(0.2)
            state = (await insist(lambda name=taken.id: clients.read("get_snapshot", id=name))).state
        if state == "ready":
            return taken.id, began


def destroy(world: World) -> None:
    for machine in world.machines.values():
        machine.holds += 1
        machine.kill(power=True)


async def restore(
    clients: Clients,
    snapshot: tuple[str, int],
    logs: Sequence[LocalLog] = (),
    meanwhile: asyncio.Task[object] | None = None,
) -> Clients:
    """From now on the clients call the new cluster. Returns others, with the same history, that call the old one.

    The old one's calls must have ended by then, or once `meanwhile` has.
    """
    world = clients.world
    first = 1 + max(int(name[1:]) for name in world.etcd.state.nodes)
    config = world.successor([world.member(first + at) for at in range(world.shape.nodes)])
    pages, secret = await run_command(world, config, snapshot[0], logs)
    if meanwhile:
        await meanwhile

    old = copy.copy(clients)
    old.world = world.hand_over(config, Etcd(world, config.control))
    world.inherited_secret = secret
    seed.read_secret = lambda _: secret
    entries = [(c.decode(raw), raw) for page in pages for raw in page]
    world.etcd.expect([raw for _, raw in entries])
    clients.history.restored(snapshot[1])
    clients.order.forget()
    clients.damaged.clear()
    clients.counts["restores"] += 1
    world.note(f"RESTORED at entry {len(entries)}")
    for machine in map(world.add_machine, config.founders):
        LocalLog(machine.databases.open(DATABASE)).append(entries, sync=True)
        machine.start()
    return old


async def restore_and_wait(clients: Clients, snapshot: tuple[str, int], logs: Sequence[LocalLog] = ()) -> Clients:
    old = await restore(clients, snapshot, logs)
    await clients.world.until(lambda: unwhole(clients.world), 120)
    return old


async def run_command(
    world: World, config: Any, snapshot: str | None, logs: Sequence[LocalLog] = ()
) -> tuple[list[list[bytes]], bytes]:
    """Gives the pages of the log that the new nodes start with, and the archive's secret."""
    planted: list[tuple[list[list[bytes]], bytes]] = []
    places = world.config.settings.snapshot_dir, world.config.settings.bundle_path

    def plant(_: Path, log_file: BinaryIO, secret: bytes) -> None:
        log_file.seek(0)
        planted.append((list(seed.read_pages(log_file)), secret))

    async def at_once(work: Callable[[], object]) -> object:
        return work()

    def open_store(place: str) -> object:
        return world.stores[next(each for each in (*places, *world.stores) if Path(each).name == Path(place).name)]

    stand_ins = {
        "open_store": open_store,
        "time": SimpleNamespace(time_ns=lambda: int((EPOCH_MS + world.loop.now_s * 1000) * 1_000_000)),
        "_require_foundable": lambda *_: None,
        "_found": lambda *_: [config],
        "_plant": plant,
    }
    source = real.Source(*places, world.recovery_key, snapshot, logs)
    with tempfile.TemporaryDirectory() as root, patch.multiple(real, **stand_ins), patch("asyncio.to_thread", at_once):
        await real.restore(Path(root), [], {}, source, "take over")  # which asks no node whether it answers
    return planted[0]
