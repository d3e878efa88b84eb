"""The heaviest valid writes, at full size. Parsing takes virtual time, so a busy machine changes nothing."""

import asyncio
from collections import Counter
from unittest.mock import patch

import pytest

from efface.api import limits
from efface.api import schemas as s
from efface.base.errors import Refused
from efface.engine.index import terms
from efface.shard.replication import old_replicas
from tests.simulation import world
from tests.simulation.loop import current
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.steps import calls_by_step
from tests.simulation.writes.test_following import on_last_shard
from tests.simulation.writes.test_heavy_writes import chinese

A_LETTER_S = 1.1e-6  # a record with 4 MiB of Chinese takes a real core 1.5 s


def charge_for_parsing(monkeypatch, loop):
    """A process stands still after a step for as long as its parsing would take. Returns the letters by process."""
    letters, busy_until_s, caseless = Counter(), Counter(), terms.caseless

    def charging(text):
        process = current()
        letters[process.name] += len(text)
        busy_until_s[process] = max(busy_until_s[process], loop.now_s) + len(text) * A_LETTER_S
        process.pauses += 1
        loop.call_at(busy_until_s[process], loop.resume, process, context=outside)
        return caseless(text)

    outside = current().context.copy()
    monkeypatch.setattr(terms, "caseless", charging)
    return letters


def failovers(shop):
    """Attempts count too."""
    envs = (env for machine in shop.world.machines.values() for env in machine.envs.values())
    return sum(env.metrics["efface_failovers_total"] for env in envs)


@simulated(purge_interval_s=120.0)
async def test_a_batch_at_the_limits_is_stored_at_the_first_try_and_fails_no_search_of_another_tenant(
    shop, monkeypatch
):
    monkeypatch.setattr(world, "CLIENT_S", 60.0)
    quiet, partial = shop.other("quiet"), []
    await quiet.store(*(record(f"r{n}", "hello", who=f"p{n}") for n in range(2000)))
    batch, term = [record(f"r{n}", *chinese(n, 64)) for n in range(15)], quiet.shards[0].term
    letters = charge_for_parsing(monkeypatch, shop.world.loop)
    writing = shop.world.spawn(shop.is_stored(*batch))
    while not writing.done():  # each search must wait until the erasure before it has been applied
        await quiet.try_to_erase(f"p{len(partial)}")
        partial.append((await quiet.once("search", s.Search(text="hello"))).partial)
        await asyncio.sleep(0.05)
    assert (await writing, failovers(shop), quiet.shards[0].term, set(partial)) == (True, 0, term, {False})
    assert sum(count >= 15 * 64 * 21_000 for count in letters.values()) == 1


@simulated()
async def test_a_thousand_updates_of_a_record_with_the_most_subjects_take_the_work_of_a_few(shop):
    for group in range(limits.SUBJECTS_IN_ALL // 1000):
        await shop.store(s.Record("list", [f"member{group}-{n}@example.com" for n in range(1000)]))

    async def update(count):
        assert await shop.is_stored(
            *(record("list", f"{count} {n}", who="member0-0@example.com") for n in range(count))
        )

    term = shop.shards[0].term
    one, many = [sum(await calls_by_step(shop.world, update(count), take_time=True)) for count in (1, 1000)]
    assert (failovers(shop), shop.shards[0].term) == (0, term)
    assert many < 5 * one, (one, many)
    assert await shop.text("list") == "1000 999"


@simulated(shards=2)
async def test_one_write_can_give_a_new_or_a_stored_record_all_the_subjects_that_it_can_hold(shop):
    everyone = [f"member{n}" for n in range(limits.SUBJECTS_IN_ALL)]
    await shop.store(record(stored := await on_last_shard(shop, 2), "text", who=everyone[0]))
    for name in "new", stored:
        await shop.store(s.Record(name, everyone))
        assert (await shop.ask("get_record", id=name)).subjects == everyone
    too_many = [s.Record(f"r{n}", everyone) for n in range(limits.BATCH_SUBJECTS // len(everyone) + 1)]
    with pytest.raises(Refused, match="subjects"):
        await shop.world.ask("write_records", shop.name, s.WriteRecords(too_many))


@simulated()
async def test_a_start_reads_a_records_many_logged_subjects_once(shop):
    for count in 1, 3000:
        await shop.store(s.Record("list", [f"member{n}" for n in range(count)]))
    with patch.object(old_replicas, "unpack", wraps=old_replicas.unpack) as unpack:
        for machine in shop.world.machines.values():
            machine.kill(power=True)
            machine.start()
        await shop.store(record("next", "text"))
    assert 0 < unpack.call_count < 10


async def time_s(work):
    began_s = (clock := asyncio.get_running_loop().time)()
    await work
    return clock() - began_s


@simulated()
async def test_a_batch_of_the_largest_records_holds_no_write_of_another_tenant_for_a_second(shop, monkeypatch):
    monkeypatch.setattr(world, "CLIENT_S", 60.0)
    await (quiet := shop.other("quiet")).store(record("first", "hello"))
    batch, waits_s = [record(f"r{n}", *chinese(n, 64)) for n in range(3)], []
    charge_for_parsing(monkeypatch, shop.world.loop)
    writing = shop.world.spawn(shop.is_stored(*batch))
    while not writing.done():
        waits_s.append(await time_s(quiet.store(record(f"r{len(waits_s)}", "hello"))))
        await asyncio.sleep(0.05)
    assert await writing
    assert max(waits_s) < 1, max(waits_s)
