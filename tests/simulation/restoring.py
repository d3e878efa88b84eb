"""Runs the real `efface restore` on a simulated cluster's places. Only the writing of folders is stood in for."""

import asyncio
import copy
import tempfile
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager
from pathlib import Path
from types import SimpleNamespace
from typing import Any, BinaryIO
from unittest.mock import AsyncMock, patch

from efface.base.tasks import insist
from efface.bundle.recovery_log.gate import GATE
from efface.cluster.control import commands as c
from efface.cluster.control.local_log import DATABASE, LocalLog
from efface.snapshots.folders.inputs import Folder, Inputs
from efface.snapshots.restore import liveness, seed
from efface.snapshots.restore import restoration as real
from tests.simulation.bundling import Backup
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


def as_input(world: World, *backups: Backup, without: Sequence[str] = (), given_up: Sequence[int] = ()) -> Inputs:
    """Any change to one of their disks fails the test."""

    def refuse() -> None:
        raise AssertionError("the restore has changed a folder")

    folders = []
    for name, (disk, databases) in (image for backup in backups for image in backup.images.items()):
        (disk := disk.image())._count_change = refuse
        log = LocalLog(databases.after_kill().open(DATABASE))
        folders.append(Folder(f"{name}/data", world.config.cluster_id, name, disk, log if log.tip().position else None))
    return Inputs(folders, without, given_up, world.config)


async def restore(
    clients: Clients,
    snapshot: tuple[str | None, int],
    logs: Sequence[LocalLog] = (),
    meanwhile: asyncio.Task[object] | None = None,
    folders: Inputs | None = None,
) -> Clients:
    """From now on the clients call the new cluster. Returns others, with the same history, that call the old one.

    The old one's calls must have ended by then, or once `meanwhile` has.
    """
    world = clients.world
    first = 1 + max(int(name[1:]) for name in world.etcd.state.nodes)
    config = world.successor([world.member(first + at) for at in range(world.shape.nodes)])
    pages, secret = await run_command(world, config, snapshot[0], logs, folders)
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


def at_once() -> AbstractContextManager[object]:
    """The simulation has no threads."""

    async def run(work: Callable[[], object]) -> object:
        return work()

    return patch("asyncio.to_thread", run)


async def run_command(
    world: World, config: Any, snapshot: str | None, logs: Sequence[LocalLog] = (), folders: Inputs | None = None
) -> tuple[list[list[bytes]], bytes]:
    """Gives the pages of the log that the new nodes start with, and the archive's secret."""
    planted: list[tuple[list[list[bytes]], bytes]] = []
    places = world.config.settings.snapshot_dir, world.config.settings.bundle_path

    def plant(_: Path, log_file: BinaryIO, secret: bytes) -> None:
        log_file.seek(0)
        planted.append((list(seed.read_pages(log_file)), secret))

    def open_store(place: str) -> object:
        return world.stores[next(each for each in (*places, *world.stores) if Path(each).name == Path(place).name)]

    stand_ins = {
        "open_store": open_store,
        "time": SimpleNamespace(time_ns=lambda: int((EPOCH_MS + world.loop.now_s * 1000) * 1_000_000)),
        "_require_foundable": lambda *_: None,
        "_found": lambda *_: [config],
        "_plant": plant,
    }
    silence = patch.object(liveness, "_answers", AsyncMock(return_value=False))
    mirrors = [place for place in world.config.settings.mirrors if GATE in world.stores[place].objects]
    source = real.Source(
        *places, world.recovery_key, snapshot, logs, folders, is_trusted=world.trusts_backups, mirrors=mirrors
    )
    with tempfile.TemporaryDirectory() as root, patch.multiple(real, **stand_ins), at_once(), silence:
        await real.restore(Path(root), [], {}, source, "take over")
    return planted[0]
