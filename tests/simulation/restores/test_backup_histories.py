"""Random histories with snapshots and copies of folders at random moments, then a restore, against a model.

Nothing that an input held is lost, nothing that was removed comes back, and the time that the restore prints is true.
"""

import asyncio
import random
import re
from collections import defaultdict
from dataclasses import dataclass
from unittest import mock

import pytest

from efface.api import schemas as s
from efface.base.config.settings import ConfigError
from efface.snapshots.restore import restoration
from tests.simulation.bundling import Backup
from tests.simulation.folders import back_up_stopped, only, restore_folders
from tests.simulation.plain import record
from tests.simulation.restores.test_after_give_ups import lose_and_give_up
from tests.simulation.scripted import losing_writes, reach, simulated, without_interim_snapshots

STEPS, NAMES = 16, [f"r{n}" for n in range(12)]
KINDS = ["write"] * 4 + ["patch", "patch", "register", "register", "delete", "redact"]


@losing_writes()
@without_interim_snapshots()
@pytest.mark.parametrize("seed", range(12))
def test_a_restore_has_all_that_its_inputs_held(seed):
    rng, gives_up = random.Random(seed), seed % 3 == 0

    @simulated(nodes=7 if gives_up else rng.choice([3, 6, 6]), shards=3, encrypt=not gives_up)
    async def run(shop):
        history = History(shop, rng)
        due = {node: rng.randrange(2, STEPS) for node in shop.world.machines}
        loss = rng.randrange(4, STEPS - 2) if gives_up else None
        await shop.ask("put_tenant", s.TenantSettings(1))
        for step in range(STEPS):
            await history.step()
            if step == loss:
                await history.give_up()
            for node in (node for node, at in due.items() if at == step and not shop.world.machines[node].gone):
                await history.back_up(node, is_stopped=not gives_up and rng.random() < 0.7)
        await history.restore()
        await history.check()
        for person in rng.sample(NAMES, 3):
            await history.erase(f"of {person}")
        await history.check()
        await history.check_erased_ids()

    run()


@dataclass
class Event:
    kind: str
    revision: int
    position: int  # of the log, when it had been acknowledged
    left_marker: bool  # it is a deletion, and no later write had come before it
    is_held: bool = False  # by some input
    is_saved: bool = False  # in a snapshot
    is_lost: bool = False  # by a give-up


@dataclass
class Note:
    parent: str
    read: int  # how many events its parent had had
    is_held: bool = False
    is_saved: bool = False
    is_lost: bool = False
    is_deleted: bool = False


def outcome(events: list[Event]) -> tuple[str, dict[str, int]] | None:
    """The text and `meta` that they leave when they come in order."""
    lives, text, meta = False, "", {}
    for event in sorted(events, key=lambda event: event.revision):
        if event.kind in ("write", "redact"):
            lives, text, meta = True, f"text {event.revision}", {}
        elif event.kind == "delete":
            lives, text, meta = False, "", {}
        elif event.kind == "patch":
            meta = meta | {f"key{event.revision % 3}": event.revision}
        else:
            lives = True
    return (text, meta) if lives else None


def request_for(name: str, kind: str, revision: int) -> s.Record:
    if kind in ("write", "redact"):
        return record(name, f"text {revision}", revision=revision, redact=kind == "redact")
    if kind == "patch":
        return s.Record(name, revision=revision, patch=True, meta={f"key{revision % 3}": revision})
    return s.Record(name, [f"of {name}"], revision=revision, deleted=kind == "delete", register=kind == "register")


class History:
    def __init__(self, shop, rng: random.Random) -> None:
        self._shop, self._rng, self._shards, self._revision = shop, rng, 1, 100
        self._events, self._notes = defaultdict[str, list[Event]](list), dict[str, Note]()
        self._erased, self._backups = set[str](), list[Backup]()

    async def step(self) -> None:
        shop, rng = self._shop, self._rng
        for name in rng.sample(NAMES, 5):
            await self._send(name, rng.choice(KINDS))
            if rng.random() < 0.3 and (read := await shop.ask("get_record", id=name)) and read.chunks:
                parent = s.Parent(record=name, revision=read.revision)
                await shop.store(s.Artifact(made := f"n{len(self._notes)}", "note", [parent], text="made"))
                self._notes[made] = Note(name, len(self._events[name]))
        if (action := rng.random()) < 0.2 and self._shards < 3:
            self._shards += 1
            await shop.ask("put_tenant", s.TenantSettings(self._shards))
            await asyncio.sleep(rng.choice([0, 0.01, 0.03, 2]))
        elif 0.2 <= action < 0.3:
            await self.erase(f"of {rng.choice(NAMES)}")
        elif 0.3 <= action < 0.5 and self._notes:
            await shop.store(s.Artifact(name := rng.choice(list(self._notes)), deleted=True))
            self._notes[name].is_deleted = True
        elif action > 0.93:
            await self._snapshot()

    async def _send(self, name: str, kind: str) -> None:
        """No two have the same revision, and some come late."""
        self._revision += 2
        revision = self._revision - 41 * (kind != "redact" and self._rng.random() < 0.25)
        [result] = (await self._shop.put(request_for(name, kind, revision))).results
        if result.status in ("stored", "stale"):
            left_marker = kind == "delete" and not await self._read(name)
            self._events[name].append(Event(kind, revision, self._shop.world.etcd.state.position, left_marker))

    async def erase(self, person: str) -> None:
        self._erased.add(person)
        await self._shop.erase(person)

    async def _snapshot(self) -> None:
        await self._shop.snapshot()
        for one in self._kept_by(lambda _: True):
            one.is_held = one.is_saved = True

    def _kept_by(self, is_chosen) -> list[Event | Note]:
        state, digests = self._shop.world.etcd.state, self._shop.world.digests
        tenant = state.tenants[key := digests.tenant(self._shop.name)]
        names = [name for name in NAMES if is_chosen(state.shards[tenant.shard_of(digests.of(key, "record", name))])]
        notes = self._notes.values() if is_chosen(self._shop.shards[0]) else ()
        return [one for some in (notes, *map(self._events.__getitem__, names)) for one in some if not one.is_lost]

    async def back_up(self, node: str, is_stopped: bool) -> None:
        shop = self._shop
        if is_stopped:  # or the model could not tell which ranges it has at that instant
            await reach("the spread to end", lambda: not shop.world.etcd.state.spreading)
        for one in self._kept_by(lambda shard: node in shard.trusted):
            one.is_held = True
        self._backups.append(await back_up_stopped(shop, node) if is_stopped else only(Backup(shop.world), node))

    async def give_up(self) -> None:
        """The lost nodes' folders turn up later."""
        shop = self._shop
        await reach("the spread to end", lambda: not shop.world.etcd.state.spreading)
        nodes = shop.shards[at := self._rng.randrange(self._shards)].members
        for one in self._kept_by(lambda shard: shard is shop.shards[at]):
            one.is_held, one.is_lost = True, not one.is_saved
        self._backups.append(only(Backup(shop.world), *nodes))
        await lose_and_give_up(shop, at)
        for name in NAMES:
            assert await self._read(name) == self._expected(name, [e for e in self._events[name] if not e.is_lost])

    async def restore(self) -> None:
        """It may refuse only for a range that has moved."""
        shop, examined, examine = self._shop, [], restoration.examine
        await shop.erase("nobody")  # so that the bundle has the moves
        self._rng.shuffle(self._backups)
        with mock.patch.object(restoration, "examine", lambda *given: examined.append(examine(*given)) or examined[-1]):
            try:
                await restore_folders(shop, *self._backups)
            except ConfigError as refusal:
                assert self._shards > 1 and "records have moved" in str(refusal), refusal
                lost = list(map(int, re.findall(r"--give-up (\d+)", str(refusal))))
                await restore_folders(shop, *self._backups, given_up=lost)
                return
        [found] = examined
        copies = (copy for copy in found.copies if copy.whole_at_ms <= found.whole_at_ms)
        promised = max(copy.state.position for copy in copies)
        for event in (event for events in self._events.values() for event in events):
            event.is_held |= event.position < promised

    async def check(self) -> None:
        for name in NAMES:
            events = self._events[name]
            cuts = ([e for at, e in enumerate(events) if e.is_held or at < cut] for cut in range(len(events) + 1))
            assert await self._read(name) in [self._expected(name, cut) for cut in cuts], f"{name} {events}"
        found = await self._shop.found("made")
        for name, one in self._notes.items():
            events = self._events[one.parent]
            later = {event.kind for event in events[one.read :]}
            if f"of {one.parent}" in self._erased or "redact" in later or one.is_deleted:
                assert name not in found, (one, events)
            elif one.is_held and all(event.is_held for event in events[: one.read]):
                assert name in found or "delete" in later, (one, events)

    async def check_erased_ids(self) -> None:
        """They stay barred, also where no input had the record."""
        for name in (name for name in NAMES if self._events[name] and f"of {name}" in self._erased):
            [result] = (await self._shop.put(record(name, "text", who="a stranger", revision=10_000))).results
            assert result.status == "erased", (name, self._events[name])

    async def _read(self, name: str) -> tuple[str, dict[str, int]] | None:
        found = await self._shop.ask("get_record", id=name)
        return found and ("".join(chunk.text for chunk in found.chunks), found.meta)

    def _expected(self, name: str, events: list[Event]) -> tuple[str, dict[str, int]] | None:
        """An erasure, a redaction and a deletion hold whatever the inputs are."""
        events = events + [event for event in self._events[name] if event.left_marker]
        floor = max((event.revision for event in self._events[name] if event.kind == "redact"), default=0)
        return None if f"of {name}" in self._erased else outcome([e for e in events if e.revision >= floor])
