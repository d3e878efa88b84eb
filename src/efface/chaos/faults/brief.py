"""Faults that do their harm, hold it for a drawn time and undo it. The cluster has to do the rest."""

import asyncio
import contextlib
import signal
import time

import psutil

from efface.chaos import requests, sandbox
from efface.chaos.disks import Disk
from efface.chaos.faults.scene import Scene
from efface.chaos.load import NO_NODE
from efface.chaos.wire import PATIENCE_S

_NOTICED_S = 0.3  # a whole disk that is rolled back by under 200 ms may pass as current


async def kill(scene: Scene) -> None:
    with scene.down([scene.victim]):
        await scene.hold()


async def kill_all(scene: Scene) -> None:
    with scene.down(scene.up):
        await asyncio.sleep(scene.rng.random())


async def power_loss(scene: Scene) -> None:
    with scene.down([scene.victim], reboot=True):
        await scene.cut_power([scene.victim])
        await scene.hold()


async def power_loss_all(scene: Scene) -> None:
    with scene.down(scene.up, reboot=True):
        await scene.cut_power(scene.up)


async def _signal_child(scene: Scene, number: int, only_etcd: bool = False) -> None:
    with contextlib.suppress(psutil.NoSuchProcess):
        children = [child for child in scene.lab.children(scene.victim) if not only_etcd or "etcd" in child.name()]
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


async def stutter(scene: Scene) -> None:
    """Each process in turn falls behind the node's others, and is then asked what it has yet to learn."""
    with scene.recorded([scene.victim]):
        for child in scene.lab.children(scene.victim):
            with contextlib.suppress(psutil.NoSuchProcess):
                child.send_signal(signal.SIGSTOP)
                await asyncio.sleep(scene.rng.uniform(0.1, 0.5))
                child.resume()


async def pause_etcd_leader(scene: Scene) -> None:
    await _signal_child(scene, signal.SIGSTOP, only_etcd=True)


async def pause(scene: Scene) -> None:
    with scene.frozen([scene.victim]):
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
    with scene.apart(scene.rng.sample(scene.up, (len(scene.up) - 1) // 2)):
        await scene.hold()


async def empty_disk(scene: Scene) -> None:
    with scene.down([scene.victim], reboot=scene.rng.random() < 0.5):
        await asyncio.to_thread(scene.lab.disks[scene.victim].empty)
        await scene.hold()


async def _with_a_copy(scene: Scene, least_age_s: float = 0.0) -> Disk:
    """A copy is kept from one such fault to the next, so it may be a whole run old."""
    disk = scene.lab.disks[scene.victim]
    if not disk.has_copy or scene.rng.random() < 0.3:
        await scene.copy_disks([scene.victim])
        await asyncio.sleep(max(least_age_s, scene.rng.choice((0.02, 0.3, 2))))
    return disk


async def old_shards(scene: Scene) -> None:
    """Only the folder of the replicas is old."""
    disk = await _with_a_copy(scene)
    with scene.down([scene.victim], reboot=scene.rng.random() < 0.5):
        await asyncio.to_thread(disk.put_back_shards)
        await scene.hold()


async def old_shards_at_start(scene: Scene) -> None:
    """The same while all nodes are down, so that none has seen the others go on without it."""
    disk = await _with_a_copy(scene)
    with scene.down(scene.up, reboot=scene.rng.random() < 0.5):
        await asyncio.to_thread(disk.put_back_shards)


async def old_disk(scene: Scene) -> None:
    disk = await _with_a_copy(scene, least_age_s=_NOTICED_S)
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
    with scene.down([scene.victim]) if scene.rng.random() < 0.5 else scene.frozen([scene.victim]):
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
        await snapshot(scene.as_("snapshot"))  # for the next rebuild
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
