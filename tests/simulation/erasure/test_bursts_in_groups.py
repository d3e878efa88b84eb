"""A burst across many small tenants, whose slices are purged in groups, meets a fault in the middle of a group.

Redactions, updates, spreads and rebuilds go on meanwhile. The seeded schedules have too few tenants to fill a group.
"""

import asyncio
import itertools
import random
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from efface.api import schemas as s
from efface.engine import purge
from efface.engine.slice import Slice
from efface.engine.storage.segment import Segment
from efface.erasure import custody
from tests.set_up import need
from tests.simulation.archive import words_in_snapshots
from tests.simulation.inspection import remains
from tests.simulation.plain import record, summary
from tests.simulation.sabotage import counted, sabotage
from tests.simulation.schedule import simulate
from tests.simulation.scripted import PATIENCE_S, Tenant, reach, simulated, within
from tests.simulation.words import make_word, words_in
from tests.simulation.world import Shape

TENANTS, RECORDS, PEOPLE, SUMMARIES = 8, 12, 4, 3
FAULTS = (
    "power cut",
    "kill",
    "failed sync",
    "power cut of all",
    "restore",
    "freeze",
    "nearly full disks",
    "a tenant goes",
)
REDACTED, UPDATED = 2, 3  # records, of people who stay


class Customer:
    """Person `n % PEOPLE` has record `n`, which is a parent of summary `n % SUMMARIES`. The first two people leave."""

    def __init__(self, shop: Tenant, number: int) -> None:
        self.shop, self.number = shop.other(f"t{number}"), number
        self.texts = {n: self.word("r", n) for n in range(RECORDS)}
        self.erasures: dict[str, tuple[str, list[str]]] = {}  # by target, each with the words that it takes

    def word(self, kind: str, n: int) -> str:
        return make_word(kind, 100 * self.number + n)

    def record(self, n: int, revision: int) -> s.Record:
        return record(f"r{n}", self.texts[n], who=f"p{n % PEOPLE}", revision=revision)

    async def fill(self) -> None:
        await self.shop.store(*(self.record(n, 1) for n in self.texts))
        parents = [[f"r{n}" for n in self.texts if n % SUMMARIES == at] for at in range(SUMMARIES)]
        await self.shop.store(*(summary(f"s{at}", its, self.word("s", at)) for at, its in enumerate(parents)))
        cited = [s.Parent(artifact=f"s{at}", version=1) for at in range(SUMMARIES)]
        await self.shop.store(summary("all", [], self.word("a", 0), *cited))

    async def erase(self, person: int) -> None:
        if (name := f"p{person}") not in self.erasures:
            words = [self.word("r", n) for n in range(person, RECORDS, PEOPLE)] + [self.word("s", 0), self.word("a", 0)]
            self.erasures[name] = await self.shop.erase(name), words
            self.texts = {n: text for n, text in self.texts.items() if n % PEOPLE != person}

    async def erase_all(self) -> None:
        words = [self.word("r", n) for n in range(RECORDS)]
        self.erasures["all"], self.texts = (await self.shop.erase(everything=True), words), {}

    async def put(self, item: s.Record) -> s.WriteResult:
        async def stored() -> s.WriteResult | None:
            [result] = (await self.shop.once("write_records", s.WriteRecords([item]))).results
            return result if result.status != "unavailable" else None

        result = await reach("a write", stored)
        assert result.status == "stored", result
        return result

    async def redact(self) -> None:
        self.texts[REDACTED] = self.word("c", REDACTED)
        result = await self.put(replace(self.record(REDACTED, 2), redact=True))
        self.erasures["redaction"] = result.erasure, [self.word("r", REDACTED)]

    async def update(self) -> None:
        for revision in itertools.count(2):
            await self.put(self.record(UPDATED, revision))
            await asyncio.sleep(0.5)

    async def burst(self, rng: random.Random) -> None:
        steps = [self.erase(0), self.erase(1)] + [self.redact() for _ in range(self.number % 3 == 0)]
        steps += [self.shop.ask("put_tenant", s.TenantSettings(2)) for _ in range(self.number % 4 == 1)]

        async def soon(step) -> None:
            await asyncio.sleep(rng.uniform(0, 0.3))
            await step

        await asyncio.gather(*map(soon, steps))

    async def check_erased(self) -> None:
        """As soon as each is complete."""
        for erasure, words in self.erasures.values():
            status = await self.shop.status_after(PATIENCE_S, erasure)
            assert status.state == "complete", status
            machines = self.shop.world.machines.values()
            assert not [found for machine in machines if not machine.holds and (found := remains(machine, words))]

    async def check_kept(self) -> None:
        assert {n: await self.shop.text(f"r{n}") for n in self.texts} == self.texts
        expected = {
            f"s{at}": {text for n, text in self.texts.items() if n % SUMMARIES == at} for at in range(SUMMARIES)
        }
        for name, words in (expected | {"all": set(self.texts.values())}).items():

            async def is_back(name=name, words=words) -> bool:
                return set(words_in(await self.shop.text(name) or "")) == words

            assert await within(PATIENCE_S, is_back), (self.shop.name, name, await self.shop.text(name), words)


def upset(shop: Tenant, disk, fault: str, rng: random.Random) -> None:
    world = shop.world
    machine = next(machine for machine in world.machines.values() if machine.disk is disk)

    def crash() -> None:
        for each in world.machines.values() if fault == "power cut of all" else [machine]:
            each.kill(power=fault != "kill")
            world.later(rng.uniform(0.05, 3), each.start)

    if fault == "failed sync":
        disk.failing_syncs = 1
    elif fault == "freeze":
        machine.freeze()
        world.later(rng.uniform(1, 12), machine.thaw)
    elif fault == "nearly full disks":
        for node in world.machines:
            shop.nearly_fill(node)
    elif fault.startswith(("power cut", "kill")):
        disk.cut_power_after, disk.on_cut = rng.randrange(24), crash


async def burst_meets(fault: str, clients) -> None:
    shop, world, rng = Tenant(clients), clients.world, random.Random(clients.world.seed)
    customers, in_a_group, overwrite = [Customer(shop, n) for n in range(TENANTS)], asyncio.Event(), purge.overwrite

    async def upset_a_group(disk, shredders) -> None:
        if len(shredders) > 1 and not in_a_group.is_set():
            in_a_group.set()
            upset(shop, disk, fault, rng)
        await overwrite(disk, shredders)

    def begin():
        load = [shop.start_worker(), *(world.spawn(one.update()) for one in customers[::2])]
        return load, asyncio.gather(*(one.burst(rng) for one in customers))

    await asyncio.gather(*(one.fill() for one in customers))
    snapshot = await shop.snapshot()
    with patch.object(purge, "overwrite", upset_a_group):
        load, burst = begin()
        if fault == "restore":
            await reach("a group", in_a_group.is_set, 0.005)
            for task in *load, burst:
                task.cancel()
            await shop.restore(snapshot)
            load, burst = begin()  # an erasure that was acknowledged is not sent again
        elif fault == "a tenant goes":
            await reach("a group", in_a_group.is_set, 0.001)
            await customers[7].erase_all()
        await burst
        await asyncio.gather(*(one.check_erased() for one in customers))
    need(in_a_group.is_set(), "a purge of a group")
    erased = {word for one in customers for _, words in one.erasures.values() for word in words}
    assert not erased & await words_in_snapshots(world, unshown=True)
    for machine in world.machines.values():
        machine.disk.capacity_bytes = None
    await asyncio.gather(*(one.check_kept() for one in customers if one.texts))


def run(seed: int, fault: str):
    choose = random.Random(seed).choice
    shape = Shape(
        encrypt=False, builtin_workers=False, purge_interval_s=choose((0.2, 2.0)), disk_s=choose((0.0005, 0.005, 0.04))
    )
    return simulate(seed, lambda clients: burst_meets(fault, clients), shape, tell=True)


@pytest.mark.parametrize(("seed", "fault"), list(enumerate(FAULTS)))
def test_no_erased_word_stays_and_all_else_comes_back(seed, fault):
    outcome = run(seed, fault)
    assert not outcome.failure, "\n".join([outcome.failure, *(line[:200] for line in outcome.story[-60:])])


@pytest.mark.parametrize("at", [1, -1])
@pytest.mark.parametrize(
    ("owner", "step", "where"), [(Slice, "erase", "folder"), (Segment, "zero", "path")], ids=["hiding", "zeroing"]
)
@simulated(encrypt=False, purge_interval_s=2.0)
async def test_a_replica_signs_nothing_while_it_skips_a_step_in_one_slice_of_a_group(shop, owner, step, where, at):
    tenants, sound = [shop.other(f"t{number}") for number in range(4)], getattr(owner, step)
    broken = sorted(shop.world.digests.tenant(one.name) for one in tenants)[at].hex()
    for one in tenants:
        await one.store(record("gone", make_word("t", 1), who="ada"), record("kept", "kept"))
    mend = sabotage(owner, step, lambda one, *given: 0 if broken in getattr(one, where) else sound(one, *given))
    with patch.object(custody, "first_leftovers", side_effect=custody.first_leftovers) as verified:
        erasures = await asyncio.gather(*(one.erase("ada") for one in tenants))
        assert await within(20, lambda: counted(shop.world, "n2", 'efface_leftovers_found_total{kind="row"}'), 0.02)
    need(verified.call_args.args[0][1:], "a verification of a group")
    assert "complete" not in [(await shop.ask("get_erasure", id=erasure)).state for erasure in erasures]
    mend()
    for erasure in erasures:
        await shop.certificate(erasure)
    assert not remains(shop.world.machines["n2"], [make_word("t", 1)])
