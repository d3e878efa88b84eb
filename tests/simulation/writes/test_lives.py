"""Random lives of one tenant against a plain model, one step at a time, so that every count is known exactly.

The schedules have more faults and clients at once, but give up no shard and restore only the newest snapshot.
"""

import asyncio
import contextlib
import random

import pytest

from efface.api import schemas as s
from tests.simulation import inspection
from tests.simulation.archive import words_in_snapshots
from tests.simulation.archive_faults import adopt_places, move
from tests.simulation.plain import record, summary
from tests.simulation.scripted import Tenant, losing_writes, reach, simulated
from tests.simulation.snapshots.test_backups import moved
from tests.simulation.spreading.test_given_up_moves import SHAPE, first_whole_search, give_up
from tests.simulation.words import make_word

STEPS = 24


class Life:
    def __init__(self, shop: Tenant, seed: int, loses_writes: bool) -> None:
        self.shop, self.random, self.loses_writes = shop, random.Random(seed), loses_writes
        self.people = [f"p{number}" for number in range(12)]
        self.subjects: dict[str, set[str]] = {}  # of every record that was ever written, whose id is its word too
        self.living: set[str] = set()
        self.erased: set[str] = set()
        self.summaries: dict[str, list[str]] = {}
        self.snapshots: dict[str, set[str]] = {}  # oldest first
        self.base = ""
        self.has_lost_nodes = False

    def some(self, among, most):
        return self.random.sample(sorted(among), min(len(among), self.random.randint(1, most)))

    async def write(self):
        names = [make_word("c", len(self.subjects) + at) for at in range(6)]
        self.subjects |= {name: set(self.some(self.people, 2)) for name in names}
        self.living.update(names)
        await self.shop.store(*map(self.record, names))

    def record(self, name):
        return s.Record(name, sorted(self.subjects[name]), record(name, f"canary {name}").chunks)

    async def add_subject(self):
        for name in self.some(self.living, 3):
            self.subjects[name].add(self.random.choice(self.people))
            await self.shop.store(self.record(name))

    async def summarise(self):
        if parents := self.some(self.living, 4):
            self.summaries[word := make_word("a", len(self.summaries))] = parents
            await self.shop.store(summary(f"s{len(self.summaries)}", parents, word))

    async def spread(self):
        await self.shop.spread(min(len(self.shop.shards) + 1, SHAPE["shards"]))

    async def snapshot(self):
        self.base = await self.shop.snapshot()
        self.snapshots[self.base] = set(self.living)

    async def move(self):
        operation = await reach("a move to begin", lambda: move(self.shop.world))
        assert (await moved(self.shop.clients, operation)).state == "done"
        adopt_places(self.shop.world)

    async def restore(self):
        """The bundle has the writes since the snapshot that was last taken or restored."""
        name = self.random.choice(list(self.snapshots))
        with losing_writes() if self.loses_writes else contextlib.nullcontext():
            await self.shop.restore(name)
            await self.shop.settle()
        since = self.living if name == self.base and not self.loses_writes else set()
        self.living, self.base, self.has_lost_nodes = (self.snapshots[name] | since) - self.erased, name, False

    async def give_up(self):
        """The shard gets back what the newest snapshot has. After a restore, that may be more than it had."""
        if self.has_lost_nodes:
            return
        shop, self.has_lost_nodes = self.shop, True
        at, key = self.random.randrange(len(shop.shards)), shop.world.digests.tenant(shop.name)
        tenant, newest = shop.world.etcd.state.tenants[key], [*self.snapshots.values()][-1] - self.erased
        there = {
            n for n in self.subjects if tenant.shard_of(shop.world.digests.of(key, "record", n)) == tenant.shards[at]
        }
        shop.lose(*shop.shards[at].members)
        with losing_writes() if self.loses_writes else contextlib.nullcontext():
            await give_up(shop, at)
            await first_whole_search(shop)
        self.living = (self.living - there if self.loses_writes else self.living) | (newest & there)

    async def erase(self):
        if self.living and self.random.random() < 0.3:
            [name] = self.some(self.living, 1)
            reached, erasure = {name}, await self.shop.erase(record=name)
        else:
            person = self.people.pop(self.random.randrange(len(self.people)))
            self.people.append(f"{person}'s successor")
            reached = {name for name, subjects in self.subjects.items() if person in subjects}
            erasure = await self.shop.erase(person)
        certificate, taken = await self.shop.certificate(erasure), len(reached - self.erased)  # lost ones too
        self.erased |= reached
        self.living -= reached
        counted = certificate.get("records", 0)
        assert counted <= taken if certificate.get("at_least") else counted == taken
        await self.look_for_remains()

    async def look_for_remains(self):
        words = self.erased | {word for word, parents in self.summaries.items() if self.erased.intersection(parents)}
        assert words.isdisjoint(await words_in_snapshots(self.shop.world, unshown=True))
        for machine in self.shop.world.machines.values():
            assert machine.gone or not inspection.remains(machine, sorted(words))


@pytest.mark.parametrize("loses_writes", [False, True])
@pytest.mark.parametrize("seed", range(8))
@simulated(**SHAPE)
async def test_a_random_life_keeps_what_the_model_keeps_and_signs_its_counts(shop, seed, loses_writes):
    life = Life(shop, seed, loses_writes)
    rare = [life.spread, life.snapshot, life.snapshot, life.move, life.restore, life.give_up]
    common = [life.write, life.add_subject, life.summarise, life.erase, life.erase]
    steps = [*rare, *life.random.choices(rare, k=2), *life.random.choices(common, k=STEPS - len(rare) - 2)]
    life.random.shuffle(steps)
    for step in [life.write, life.snapshot, *steps, life.erase]:
        shop.world.note(f"STEP {step.__name__}")
        await step()
        await asyncio.sleep(0.6)  # a cached result may hide a write for 0.5 s
        assert await first_whole_search(shop) == sorted(life.living), f"after {step.__name__}"
        await asyncio.sleep(life.random.choice((0, 0, 3)))
