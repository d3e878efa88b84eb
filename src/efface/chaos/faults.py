"""The faults. Each does its harm, holds it for a while and undoes it; the cluster has to do the rest."""

import asyncio
import contextlib
import random
import signal
import time
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import dataclass, replace

import psutil

from efface.chaos import requests, sandbox
from efface.chaos.history import Event, Recorder
from efface.chaos.lab import Lab
from efface.chaos.load import NO_NODE, Load
from efface.chaos.wire import PATIENCE_S, Nodes


@dataclass
class Scene:
    """What one fault may use. `victim` is its own; `up` are all the nodes that have not gone for good."""

    lab: Lab
    nodes: Nodes
    recorder: Recorder
    load: Load
    rng: random.Random
    name: str
    victim: int
    up: list[int]

    @property
    def others(self) -> list[int]:
        return [node for node in self.up if node != self.victim]

    @contextlib.contextmanager
    def recorded(self, nodes: list[int], detail: str = "") -> Iterator[Event]:
        event = Event("fault", self.name, time.monotonic(), 0, nodes, f"{time.strftime('%T', time.gmtime())} {detail}")
        yield event
        event.end = event.end or time.monotonic()
        self.recorder.note(event)

    async def hold(self) -> None:
        """Mostly about as long as a failover takes, since that is when the order of events matters."""
        await asyncio.sleep(self.rng.uniform(*self.rng.choices([(0, 0.5), (0.5, 2.5), (2.5, 7)], [7, 11, 2])[0]))

    async def hold_past_eviction(self) -> None:
        await asyncio.sleep(self.lab.settings["evict_after_s"] + self.rng.uniform(0, 6))

    @contextlib.contextmanager
    def down(self, nodes: list[int], reboot: bool = False) -> Iterator[Event]:
        with self.recorded(nodes, "reboot " * reboot) as event:
            for node in nodes:
                self.lab.signal(node, signal.SIGKILL)
            for node in nodes:
                self.lab.kill(node)
                if reboot:
                    self.lab.forget_memory(node)
            yield event
        for node in nodes:
            self.lab.start(node)

    @contextlib.contextmanager
    def frozen(self) -> Iterator[None]:
        with self.recorded([self.victim]):
            self.lab.signal(self.victim, signal.SIGSTOP)
            yield
        self.lab.signal(self.victim, signal.SIGCONT)

    @contextlib.contextmanager
    def cut(self, links: list[tuple[int, int]], ports: str | None = None) -> Iterator[None]:
        if self.lab.sandbox is None:
            raise ValueError("links can be cut only in a sandbox")
        with self.recorded([self.victim], f"{[(a + 1, b + 1) for a, b in links]} {ports or ''}"):
            rules = self.lab.sandbox.cut(links, ports)
            yield
            self.lab.sandbox.mend(rules)

    def both_ways(self, others: list[int]) -> list[tuple[int, int]]:
        return [link for other in others for link in ((self.victim, other), (other, self.victim))]


async def kill(scene: Scene) -> None:
    with scene.down([scene.victim]):
        await scene.hold()


async def kill_all(scene: Scene) -> None:
    with scene.down(scene.up):
        await asyncio.sleep(scene.rng.random())


async def power_loss(scene: Scene) -> None:
    with scene.down([scene.victim], reboot=True):
        await asyncio.to_thread(scene.lab.disks[scene.victim].lose_power)
        await scene.hold()


async def power_loss_all(scene: Scene) -> None:
    with scene.down(scene.up, reboot=True):
        await asyncio.gather(*(asyncio.to_thread(scene.lab.disks[node].lose_power) for node in scene.up))


async def _signal_child(scene: Scene, number: int, only_etcd: bool = False) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        children = [child for child in scene.lab.children(scene.victim) if not only_etcd or child.name() == "etcd"]
        for child in scene.rng.sample(children, min(1, len(children))):
            with scene.recorded([scene.victim], f"{child.name()} {child.pid}"):
                child.send_signal(number)
                await scene.hold()
            if number == signal.SIGSTOP:
                child.resume()


async def kill_child(scene: Scene) -> None:
    await _signal_child(scene, signal.SIGKILL)


async def kill_etcd(scene: Scene) -> None:
    await _signal_child(scene, signal.SIGKILL, only_etcd=True)


async def pause_child(scene: Scene) -> None:
    await _signal_child(scene, signal.SIGSTOP)


async def pause_etcd_leader(scene: Scene) -> None:
    await _signal_child(scene, signal.SIGSTOP, only_etcd=True)


async def pause(scene: Scene) -> None:
    with scene.frozen():
        await scene.hold()


async def partition(scene: Scene) -> None:
    with scene.cut(scene.both_ways(scene.others)):
        await scene.hold()


async def partition_one_way(scene: Scene) -> None:
    with scene.cut(scene.both_ways(scene.others)[scene.rng.randrange(2) :: 2]):
        await scene.hold()


async def partition_one_link(scene: Scene) -> None:
    with scene.cut(scene.both_ways([scene.rng.choice(scene.others)])):
        await scene.hold()


async def cut_from_etcd(scene: Scene) -> None:
    with scene.cut(scene.both_ways(scene.others), sandbox.ETCD_PORTS):
        await scene.hold()


async def cut_from_peers(scene: Scene) -> None:
    with scene.cut(scene.both_ways(scene.others), sandbox.PEER_PORTS):
        await scene.hold()


async def split(scene: Scene) -> None:
    """The largest minority on one side, the rest on the other."""
    few = scene.rng.sample(scene.up, (len(scene.up) - 1) // 2)
    links = [link for a in few for b in scene.up if b not in few for link in ((a, b), (b, a))]
    with scene.cut(links):
        await scene.hold()


async def empty_disk(scene: Scene) -> None:
    with scene.down([scene.victim], reboot=scene.rng.random() < 0.5):
        await asyncio.to_thread(scene.lab.disks[scene.victim].empty)
        await scene.hold()


async def old_disk(scene: Scene) -> None:
    """A copy is kept from one such fault to the next, so it is between two seconds and a whole run old."""
    disk = scene.lab.disks[scene.victim]
    if not disk.has_copy or scene.rng.random() < 0.3:
        scene.lab.signal(scene.victim, signal.SIGSTOP)
        await asyncio.sleep(0.05)
        await asyncio.to_thread(disk.take_copy)
        scene.lab.signal(scene.victim, signal.SIGCONT)
        await asyncio.sleep(2)
    with scene.down([scene.victim], reboot=scene.rng.random() < 0.5):
        await asyncio.to_thread(disk.put_back_copy)
        await scene.hold()


async def torn_tail(scene: Scene) -> None:
    with scene.down([scene.victim], reboot=True) as event:
        disk = scene.lab.disks[scene.victim]
        event.detail += await asyncio.to_thread(disk.harm, disk.tear_tails, scene.rng)


async def flipped_bytes(scene: Scene) -> None:
    with scene.down([scene.victim]) as event:
        disk = scene.lab.disks[scene.victim]
        event.detail += await asyncio.to_thread(disk.harm, disk.flip_bytes, scene.rng)


async def full_disk(scene: Scene) -> None:
    disk = scene.lab.disks[scene.victim]
    with scene.recorded([scene.victim]):
        # A purge frees room, so one filling would not keep the disk full.
        for _ in range(scene.rng.randint(5, 20)):
            await asyncio.to_thread(disk.fill)
            await asyncio.sleep(0.2)
        disk.make_room()


async def away(scene: Scene) -> None:
    with scene.down([scene.victim]) if scene.rng.random() < 0.5 else scene.frozen():
        await scene.hold_past_eviction()


async def cut_off_past_eviction(scene: Scene) -> None:
    with scene.cut(scene.both_ways(scene.others)):
        await scene.hold_past_eviction()


async def gone(scene: Scene) -> None:
    """It is revoked with no operator. Only then is it removed, or keys that are dealt later would wait for it."""
    with scene.recorded([scene.victim]) as event:
        scene.lab.kill(scene.victim)
        event.end = float("inf")
    scene.up.remove(scene.victim)
    await scene.hold_past_eviction()
    await scene.nodes.insist(requests.call("remove_node", f"DELETE /v1/cluster/nodes/n{scene.victim + 1}"))


async def clock(scene: Scene) -> None:
    offset_s = scene.rng.choice([-1, 1]) * scene.rng.randint(3600, 30 * 3600)
    follows = scene.lab.set_clock(scene.victim, offset_s)
    with scene.recorded([]) if follows else scene.down([scene.victim]) as event:
        event.detail += f"n{scene.victim + 1} {offset_s:+} s"


async def overload(scene: Scene) -> None:
    with scene.recorded([scene.victim]):
        scene.load.flooded.value = scene.victim
        await asyncio.sleep(scene.rng.uniform(0.5, 2))
        scene.load.flooded.value = NO_NODE


async def spread(scene: Scene) -> None:
    """A tenant gets one more shard. Its records move while this round's other faults go on."""
    await scene.hold()
    tenant = scene.rng.choice(scene.load.tenants).name
    now, cluster = await scene.nodes.ask(requests.get_tenant(tenant)), await scene.nodes.ask(requests.CLUSTER)
    if now and cluster and now["shards"] < cluster["shards"]:
        with scene.recorded([], f"{tenant} to {now['shards'] + 1} shards"):
            await scene.nodes.ask(requests.put_tenant(tenant, now["shards"] + 1))


async def _snapshots(scene: Scene, line: str) -> requests.Json:
    return await scene.nodes.ask(requests.call("snapshot", line)) or {}


async def snapshot(scene: Scene) -> None:
    """It is not awaited, so the next faults hit it as it runs."""
    if started := await _snapshots(scene, "POST /v1/snapshots"):
        with scene.recorded([], started["id"]):
            pass


async def rebuild(scene: Scene) -> None:
    listed = (await _snapshots(scene, "GET /v1/snapshots")).get("snapshots", [])
    if not (ready := [found["id"] for found in listed if found["state"] == "ready"]):
        await snapshot(replace(scene, name="snapshot"))  # for the next rebuild
        return
    chosen = scene.rng.choice(ready)
    if started := await _snapshots(scene, f"POST /v1/snapshots/{chosen}/rebuild"):
        cancels = scene.rng.random() < 0.3
        with scene.recorded([], f"from {chosen}" + ", cancelled" * cancels):
            ending = await _follow_rebuild(scene, f"/v1/operations/{started['operation']}", cancels)
        if ending != {"done"} and not (cancels and ending == {"cancelled"}):
            scene.recorder.note_now("stuck", "rebuilt", [], f"the rebuild from {chosen} is {sorted(ending)}")


async def _follow_rebuild(scene: Scene, path: str, cancels: bool) -> set[str]:
    """How it ended, by the first node to say so and by every node that answers afterwards."""
    deadline, seen = time.monotonic() + PATIENCE_S, {"state": "running"}
    await asyncio.sleep(cancels * scene.rng.uniform(0, 2))
    while seen["state"] == "running" and time.monotonic() < deadline:
        await asyncio.sleep(0.2)
        seen = await _snapshots(scene, f"{'DELETE' if cancels else 'GET'} {path}") or seen
    later = await asyncio.gather(*(scene.nodes.ask(requests.call("snapshot", f"GET {path}"), n) for n in scene.up))
    return {told["detail"] if told["state"] == "failed" else told["state"] for told in (seen, *later) if told}


@dataclass(frozen=True)
class Fault:
    """`harms` is how many nodes it takes out: `none`, `one`, or `all` that the failure model allows."""

    inject: Callable[[Scene], Awaitable[None]]
    weight: float
    harms: str = "one"
    needs: str = ""
    loses_disk: bool = False


FAULTS = {
    fault.inject.__name__: fault
    for fault in (
        Fault(kill, 8),
        Fault(kill_child, 10),
        Fault(kill_etcd, 4),
        Fault(kill_all, 2, "all"),
        Fault(power_loss, 5, needs="file system"),
        Fault(power_loss_all, 3, "all", "file system"),
        Fault(pause, 10),
        Fault(pause_child, 8),
        Fault(pause_etcd_leader, 5),
        Fault(partition, 8, needs="network"),
        Fault(partition_one_way, 6, needs="network"),
        Fault(partition_one_link, 5, needs="network"),
        Fault(cut_from_etcd, 6, needs="network"),
        Fault(cut_from_peers, 5, needs="network"),
        Fault(split, 2, "all", "network"),
        Fault(empty_disk, 2.5, loses_disk=True),
        Fault(old_disk, 2.5, loses_disk=True),
        Fault(torn_tail, 2.5, loses_disk=True),
        Fault(flipped_bytes, 3, loses_disk=True),
        Fault(full_disk, 3, needs="file system"),
        Fault(away, 0.8, loses_disk=True),
        Fault(cut_off_past_eviction, 0.4, needs="network", loses_disk=True),
        Fault(gone, 1, needs="spare node", loses_disk=True),
        Fault(clock, 4, needs="clock"),
        Fault(overload, 3, "none"),
        Fault(spread, 4, "none"),
        Fault(snapshot, 3, "none"),
        Fault(rebuild, 2, "none"),
    )
}
