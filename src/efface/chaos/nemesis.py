"""Draws faults from a seed, in rounds, and keeps them inside the failure model.

A round harms at most a minority, unless it takes down all nodes at once. One that can lose a disk starts only in a
healthy cluster, and the next round waits until it is healthy again.
"""

import asyncio
import random
import time
from collections.abc import Callable

from efface.chaos.faults import FAULTS
from efface.chaos.faults.outages import REPLICAS
from efface.chaos.faults.scene import Scene
from efface.chaos.history import Event, Recorder
from efface.chaos.lab import Lab
from efface.chaos.load import Load
from efface.chaos.sweep import wait_until
from efface.chaos.wire import PATIENCE_S, Nodes

_SCAN_EVERY_S = 30.0
_GONE_AFTER_SHARE = 0.75
_RESTORE_AFTER_SHARE = 0.2
_LONG_ROUNDS_SHARE = 0.5  # of the time, so that brief faults keep the rest


def left_out(lab: Lab, wanted: list[str]) -> dict[str, str]:
    """The wanted faults that this cluster or machine rules out, each with the reason."""
    lacks = dict(lab.lacks)
    if len(lab.nodes) < 5 or not lab.settings["encrypt"]:
        lacks["spare node"] = "needs five nodes, and encryption"
    return {name: lacks[FAULTS[name].needs] for name in wanted if FAULTS[name].needs in lacks}


def draw(rng: random.Random, weights: dict[str, float], room: int) -> list[str]:
    """The faults of one round, which may harm `room` nodes."""
    drawn: list[str] = []
    for name in rng.choices(list(weights), list(weights.values()), k=4) if weights else []:
        if FAULTS[name].alone:
            if not drawn:
                return [name]
            continue
        harms = FAULTS[name].harms
        cost = {"none": 0, "one": 1, "all": max(1, room)}[harms]
        is_first = all(FAULTS[earlier].harms == "none" for earlier in drawn)
        can_repeat = harms == "one" and name not in ("gone", "pause_etcd_leader")
        lost_disks = sum(FAULTS[each].loses_disk for each in (*drawn, name))
        if lost_disks >= REPLICAS:  # they could be all of a shard's
            continue
        if cost <= room and (harms != "all" or is_first) and (name not in drawn or can_repeat):
            drawn.append(name)
            room -= cost
    return drawn


class Nemesis:
    def __init__(
        self, lab: Lab, load: Load, nodes: Nodes, recorder: Recorder, seed: int, say: Callable[[str], None]
    ) -> None:
        self.up = list(lab.nodes)
        self._lab, self._load, self._nodes, self._recorder, self._say = lab, load, nodes, recorder, say
        self._rng = random.Random(seed)
        self._drawn: set[str] = set()
        self._scanned_at = time.monotonic()

    async def run(self, names: list[str], seconds: float, needs_more: Callable[[], bool]) -> None:
        """For that long, and then while the run needs more, within its patience."""
        started, long_s = time.monotonic(), 0.0
        watching = asyncio.create_task(self._watch_for_exits())
        await asyncio.sleep(2)
        while (began := time.monotonic()) < started + seconds + PATIENCE_S:
            if (share := (began - started) / seconds) >= 1 and not await asyncio.to_thread(needs_more):
                break
            due = [name for name in names if self._is_due(name, share)]
            brief = [name for name in due if not FAULTS[name].alone]
            drawn = self._draw(brief if brief and long_s > _LONG_ROUNDS_SHARE * (began - started) else due)
            if not await self._round(drawn):
                break
            long_s += (time.monotonic() - began) * any(FAULTS[name].alone for name in drawn)
        watching.cancel()

    def _is_due(self, name: str, share: float) -> bool:
        """A run has at most one restore and one node that goes for good, and no long round without that node."""
        is_whole = self.up == self._lab.nodes
        if name.startswith("restore"):
            is_first = not any(drawn.startswith("restore") for drawn in self._drawn)
            return is_whole and is_first and share > _RESTORE_AFTER_SHARE
        if name == "gone":
            return is_whole and share > _GONE_AFTER_SHARE
        return is_whole or not FAULTS[name].alone

    def _draw(self, names: list[str]) -> list[str]:
        room = (len(self._lab.nodes) - 1) // 2 - (len(self._lab.nodes) - len(self.up))
        # Kinds that have yet to come are favoured, so that a run of a few minutes has nearly all of them.
        weights = {name: FAULTS[name].weight + 10 * (name not in self._drawn) for name in names}
        drawn = draw(self._rng, weights, room)
        self._drawn.update(drawn)
        return drawn

    async def _round(self, names: list[str]) -> bool:
        loses_disk = any(FAULTS[name].loses_disk for name in names)
        if loses_disk and not await self._is("healthy"):
            return False
        if loses_disk and time.monotonic() > self._scanned_at + _SCAN_EVERY_S:
            await self.scan()
        free = self._rng.sample(self.up, len(self.up))
        victims = {}
        if (
            "pause_etcd_leader" in names
            and (leader := await asyncio.to_thread(self._lab.etcd_leader, self.up)) is not None
        ):
            victims["pause_etcd_leader"] = free.pop(free.index(leader))
        scenes = [
            Scene(
                self._lab,
                self._nodes,
                self._recorder,
                self._load,
                random.Random(self._rng.random()),
                name,
                victims[name]
                if name in victims
                else free.pop()
                if FAULTS[name].harms == "one"
                else self._rng.choice(self.up),
                self.up,
            )
            for name in names
            if name != "pause_etcd_leader" or victims
        ]
        if scenes:
            self._say(f"{time.monotonic():.1f} " + ", ".join(f"{scene.name} n{scene.victim + 1}" for scene in scenes))
        await asyncio.gather(*map(self._inject, scenes))
        await asyncio.sleep(self._rng.uniform(0.1, 0.6))
        if loses_disk:
            return await self._is("healthy")
        # Now and then, the next fault hits a cluster that is still recovering.
        return self._rng.random() < 0.2 or await self._is("ready")

    async def _inject(self, scene: Scene) -> None:
        await asyncio.sleep(scene.rng.uniform(0, 0.3))
        self.note_exits()
        await FAULTS[scene.name].inject(scene)

    async def _is(self, state: str) -> bool:
        """`healthy` is asked twice, because a node may not yet know of a fault that has just happened."""
        if state == "healthy" and await wait_until(self._nodes, self._recorder, state, self.up):
            await asyncio.sleep(1)
        elif state == "healthy":
            return False
        return bool(await wait_until(self._nodes, self._recorder, state, self.up))

    async def scan(self) -> None:
        start = time.monotonic()
        found = await asyncio.to_thread(self._lab.scan, self.up)
        self._scanned_at = time.monotonic()
        self._recorder.note(Event("scan", "", start, self._scanned_at, self.up, found=found))

    def note_unhandled_errors(self) -> None:
        for node in range(self._lab.nodes[-1] + 1):
            lines = self._lab.log(node).read_text(errors="replace").splitlines()
            if unhandled := [line for line in lines if "unhandled error" in line]:
                self._recorder.note_now("unhandled", "", [node], f"{len(unhandled)} such as {unhandled[0]}")

    async def _watch_for_exits(self) -> None:
        while True:
            self.note_exits()
            await asyncio.sleep(0.5)

    def note_exits(self) -> None:
        """A node that has ended is reported and started again, as a service manager would."""
        for node in self.up:
            if (code := self._lab.exit_code(node)) is not None:
                ending = self._lab.log(node).read_text(errors="replace")[-1500:]
                self._recorder.note_now("exit", "", [node], f"exit code {code}; its log ends: {ending}")
                self._lab.kill(node)
                self._lab.start(node)
