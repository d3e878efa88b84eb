"""Faults that only the recovery bundle can get a cluster through, and faults of the bundle itself."""

import asyncio
import contextlib
import secrets
import shutil
import signal
import time
from collections.abc import Callable
from pathlib import Path

from efface.chaos import probes, requests
from efface.chaos.facts import UNHEALTHY_S
from efface.chaos.faults.scene import Scene
from efface.chaos.history import BEFORE_SNAPSHOTS, FROM_FOLDERS, Event
from efface.chaos.sandbox import run
from efface.chaos.sweep import wait_until
from efface.chaos.wire import PATIENCE_S

# Longer than a bare majority waits for the rest, with a slow start on top.
_WRONG_STORAGE_S = 12.0
_BACKUP_AGE_S = 8.0  # the bundle's rollback counters are a few seconds old
_BUNDLE_TIMEOUT_S = 10.0


async def _start_on_wrong_storage(scene: Scene, is_old: bool) -> None:
    disks = [scene.lab.disks[node] for node in scene.up]
    with scene.down(scene.up, reboot=scene.rng.random() < 0.7), contextlib.ExitStack() as aside:
        for disk in disks:
            aside.enter_context(disk.set_aside())
        await asyncio.gather(*(asyncio.to_thread(disk.put_back_copy) for disk in disks if is_old))
        with scene.span("closed", scene.up):
            for node in scene.up:
                scene.lab.start(node)
            await scene.knock(scene.up, _WRONG_STORAGE_S)
            for node in scene.up:
                scene.lab.kill(node)


async def empty_storage(scene: Scene) -> None:
    """All nodes start with empty data folders, and then with the right ones again."""
    await _start_on_wrong_storage(scene, is_old=False)


async def old_storage(scene: Scene) -> None:
    """All nodes start from one backup, and then with the right folders again."""
    await scene.copy_disks(scene.up)
    await asyncio.sleep(_BACKUP_AGE_S)
    await _start_on_wrong_storage(scene, is_old=True)


async def absent_bundle(scene: Scene) -> None:
    """Its folder is missing, or is an empty mount point."""
    bundle, record, node = scene.lab.bundle, secrets.token_hex(8), scene.victim
    await scene.nodes.ask(scene.load.probes.write_of([record]))
    aside = bundle.rename(scene.lab.folder / "bundle.aside")
    with scene.recorded([]):
        if scene.rng.random() < 0.5:
            bundle.mkdir(exist_ok=True)
        await scene.nodes.send(node, [scene.load.probes.erase(record)], _BUNDLE_TIMEOUT_S)
        await asyncio.gather(*(scene.nodes.ask(scene.load.probes.get(record), node) for node in scene.up))
        await asyncio.sleep(UNHEALTHY_S - scene.rng.uniform(2, 4))
        await scene.until_served(scene.up, [probes.SEARCH])
    shutil.rmtree(bundle, ignore_errors=True)
    aside.rename(bundle)


async def absent_place(scene: Scene) -> None:
    """The bundle or a mirror, at times for longer than the lease. A file stands where its folder was."""
    place = scene.rng.choice([scene.lab.bundle, Path(scene.rng.choice(scene.lab.mirrors))])
    await scene.until_served(scene.up)
    await wait_until(scene.nodes, scene.recorder, "healthy", scene.up)  # so that every mirror counts
    aside = place.rename(place.with_name(f"{place.name}.aside"))
    with scene.recorded([], "the bundle" if place == scene.lab.bundle else "a mirror"):
        while not place.is_file():
            shutil.rmtree(place, ignore_errors=True)
            place.touch()
        await asyncio.sleep(scene.rng.choice((3, 8, scene.lab.settings["bundle_lease_s"] + 5)))
        await scene.until_served(scene.up)
    place.unlink()
    while aside.exists():
        shutil.rmtree(place, ignore_errors=True)
        with contextlib.suppress(OSError):  # a node has just made the folder again
            aside.rename(place)


async def old_bundle(scene: Scene) -> None:
    """Its storage fails over to a copy that is some seconds old."""
    bundle, copy, newer = scene.lab.bundle, scene.lab.folder / "bundle.copy", scene.lab.folder / "bundle.aside"
    scene.signal(scene.up, signal.SIGSTOP)
    await asyncio.sleep(0.05)
    run("cp", "-a", bundle, copy)
    scene.signal(scene.up, signal.SIGCONT)
    await asyncio.sleep(scene.rng.uniform(1, 5))
    with scene.recorded([]) as event:
        bundle.rename(newer)
        copy.rename(bundle)
        if any(newer.glob("markers/*")) and not any(bundle.glob("markers/*")):
            event.detail += BEFORE_SNAPSHOTS
        shutil.rmtree(newer, ignore_errors=True)
        await scene.until_served(scene.up)


async def _new_snapshot(scene: Scene) -> float | None:
    """Waits until it is ready, and returns a time before which it had not begun."""
    deadline, state, asked_at = time.monotonic() + PATIENCE_S, "", 0.0
    while state != "ready" and time.monotonic() < deadline:
        await asyncio.sleep(0.2)
        if not (listed := await scene.nodes.ask(requests.call("snapshot", "GET /v1/snapshots"))):
            continue
        if not asked_at and all(one["state"] != "running" for one in listed["snapshots"]):
            asked_at, earlier = time.monotonic(), {one["id"] for one in listed["snapshots"]}
        if asked_at and not (
            states := {one["state"] for one in listed["snapshots"] if one["id"] not in earlier} - {"failed"}
        ):
            await scene.nodes.ask(requests.call("snapshot", "POST /v1/snapshots"))
        elif asked_at:
            state = min(states)
    return asked_at if state == "ready" else None


async def _restore(scene: Scene, harm: int | None, wake: Callable[[int], None], *flags: str) -> None:
    """Under load, a little after a snapshot. The old nodes wake up as the new ones start, or once those serve."""
    if (snapshot_at := await _new_snapshot(scene)) is None:
        scene.recorder.note_now("stuck", "saved", [], "no snapshot became ready")
        return
    await asyncio.sleep(scene.rng.uniform(2, 8))
    old = list(scene.up)
    with scene.recorded(old) as event:
        event.end = float("inf")
        scene.up.clear()  # nobody starts them again
        if harm:
            scene.signal(old, harm)
    if scene.name == FROM_FOLDERS:
        for node in old:
            scene.lab.kill(node)
        snapshot_at, flags = time.monotonic(), tuple(f"--folder={scene.lab.disks[node].data}" for node in old)
    try:
        await asyncio.to_thread(scene.lab.restore, *flags)
    except OSError as refusal:
        scene.recorder.note_now("stuck", "restored", old, str(refusal))
        scene.up += old
        for node in old:
            wake(node)
        return
    scene.recorder.note(Event("restore", scene.name, snapshot_at, time.monotonic(), old))
    with scene.span("closed", old):
        scene.lab.start_restored()
        scene.up += scene.lab.nodes
        scene.nodes.turn_to(scene.lab.target())
        scene.load.turn_to(scene.lab.client_toml)
        serving = asyncio.ensure_future(scene.until_served(scene.up))
        if scene.rng.random() < 0.7:
            await serving
            await asyncio.sleep(1)
        for node in old:
            wake(node)
        await asyncio.gather(scene.knock(old, _WRONG_STORAGE_S), serving)
        for node in old:
            scene.lab.kill(node)


async def restore_lost(scene: Scene) -> None:
    """The whole cluster dies. Its machines start again when it has been restored elsewhere."""

    def start_again(node: int) -> None:
        scene.lab.kill(node)
        scene.lab.forget_memory(node)
        scene.lab.start(node)

    await _restore(scene, signal.SIGKILL, start_again)


async def restore_folders(scene: Scene) -> None:
    """The same, and the restore is given their data folders. So it may lose no write that was acknowledged."""
    await restore_lost(scene)


async def restore_frozen(scene: Scene) -> None:
    """It was only frozen, and thaws."""
    await _restore(scene, signal.SIGSTOP, lambda node: scene.lab.signal(node, signal.SIGCONT), "--take-over")


async def restore_living(scene: Scene) -> None:
    """It is taken over as it serves."""
    await _restore(scene, None, lambda _: None, "--take-over")
