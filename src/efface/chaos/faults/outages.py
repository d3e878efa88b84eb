"""Faults that stay until the rest of the cluster has shown that it serves without the harmed part."""

import asyncio
import contextlib
import signal
from collections import Counter
from collections.abc import Iterator

import psutil

from efface.chaos import probes
from efface.chaos.facts import UNHEALTHY_S
from efface.chaos.faults.scene import EVERYTHING, Scene

REPLICAS = 3


def _minority(scene: Scene) -> list[int]:
    """The largest. If it has room for all the holders of a shard, every third one includes them."""
    nodes, shard = scene.rng.sample(scene.up, len(scene.up)), scene.rng.choice(sorted(_held(scene, scene.up)))
    if scene.rng.random() < 1 / 3:
        nodes.sort(key=lambda node: shard not in scene.lab.disks[node].shards())
    return sorted(nodes[: (len(scene.up) - 1) // 2])


def _held(scene: Scene, nodes: list[int]) -> Counter[str]:
    return Counter(shard for node in nodes for shard in scene.lab.disks[node].shards())


def _spares_every_shard(scene: Scene, few: list[int]) -> bool:
    """A healthy shard has three replicas in sync, so one is elsewhere if these nodes hold fewer."""
    return all(count < REPLICAS for count in _held(scene, few).values())


async def _serve_without(scene: Scene, few: list[int]) -> None:
    """With a shard lost, only erasures are owed. That lasts long enough for `healthy` and eviction to be tested."""
    is_whole = _spares_every_shard(scene, few)
    lasts = scene.hold if is_whole and scene.rng.random() < 0.7 else scene.hold_past_eviction
    await asyncio.gather(scene.until_served(scene.without(few), EVERYTHING if is_whole else [probes.ERASE]), lasts())


async def kill_minority(scene: Scene) -> None:
    with scene.down(few := _minority(scene)):
        await _serve_without(scene, few)


async def pause_minority(scene: Scene) -> None:
    with scene.frozen(few := _minority(scene)):
        await _serve_without(scene, few)


async def cut_off_minority(scene: Scene) -> None:
    with scene.apart(few := _minority(scene)):
        await _serve_without(scene, few)


async def destroy_minority(scene: Scene) -> None:
    """All of them die, and each loses its disk unless that may be the last of a shard's."""
    with scene.down(few := _minority(scene), reboot=True):
        emptied: list[int] = []
        for node in few:
            emptied += [node] * _spares_every_shard(scene, [*emptied, node])
        with scene.as_("empty_disk").recorded(emptied):
            await _serve_without(scene, few)
            await asyncio.gather(*(asyncio.to_thread(scene.lab.disks[node].empty) for node in emptied))


async def bare_majority(scene: Scene) -> None:
    """All nodes lose power, and only a majority returns."""
    few = _minority(scene)
    with scene.down(few, reboot=True):
        with scene.as_("power_loss").down(scene.without(few), reboot=True):
            await scene.cut_power(scene.up)
        await _serve_without(scene, few)


@contextlib.contextmanager
def _stuck(scene: Scene, nodes: list[int], processes: list[psutil.Process]) -> Iterator[None]:
    def tell(number: int) -> Iterator[str]:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess):
                process.send_signal(number)
                yield process.name()

    with scene.recorded(nodes, " ".join(tell(signal.SIGSTOP))):
        yield
    list(tell(signal.SIGCONT))


async def stuck_process(scene: Scene) -> None:
    """Any one process of a node, its supervisor included, for longer than the others may take to notice."""
    with _stuck(scene, [scene.victim], [scene.rng.choice(scene.lab.processes(scene.victim))]):
        await asyncio.gather(scene.until_served(scene.others), asyncio.sleep(scene.rng.uniform(7, 18)))


async def stuck_stores(scene: Scene) -> None:
    """The same store process on every node, so that shards cannot answer although every node is up."""
    stores = [child for node in scene.up for child in scene.lab.children(node) if child.name() == "efface-store0"]
    with _stuck(scene, scene.up, stores):
        await scene.nodes.ask(scene.load.probes.erase())  # searches need no store until there is a tombstone to apply
        await asyncio.sleep(UNHEALTHY_S + scene.rng.uniform(4, 6))
