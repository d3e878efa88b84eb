"""Stores that are all slow at once must not make their own overload worse, or longer."""

import asyncio
from collections import Counter

from efface.base.errors import Unavailable
from efface.shard import reads
from efface.shard.hiding import Hiding
from efface.shard.jobs import builtin
from efface.shard.replication.primary import Primary
from efface.shard.routing import HEDGE_S, SAVED_HEDGES
from tests.simulation.loop import current
from tests.simulation.plain import record, summary
from tests.simulation.scripted import simulated
from tests.simulation.steps import calls_by_step


@simulated(builtin_workers=True, shards=1)
async def test_a_built_in_worker_whose_commit_is_late_gives_its_jobs_back_at_once(shop, monkeypatch):
    await shop.store(record("first", "a vector"))
    outputs, committed, is_next_late, late = builtin._outputs, Primary.committed, set(), []

    async def noting_outputs(primary, work):
        is_next_late.add(asyncio.current_task())
        return await outputs(primary, work)

    async def once_late(primary):
        if asyncio.current_task() in is_next_late and not late:
            late.append(primary)
            raise Unavailable("the replicas did not confirm in time")
        await committed(primary)

    monkeypatch.setattr(builtin, "_outputs", noting_outputs)
    monkeypatch.setattr(Primary, "committed", once_late)
    await shop.store(record("ticket", "some words", embedded=False))
    await asyncio.sleep(builtin.LEASE_S / 20)
    assert late
    assert await shop.embedded() == {"a vector", "some words"}


@simulated(builtin_workers=False, shards=1)
async def test_reads_are_not_tripled_while_every_replica_is_slow(shop, monkeypatch):
    shop, readers, rounds, tries = shop.through("n1"), 10, 60, []
    await shop.store(record("ticket", "some words"))

    async def slowly(*_):
        tries.append(None)
        await asyncio.sleep(3 * HEDGE_S)

    async def keep_reading():
        for _ in range(rounds):
            await shop.ask("get_record", id="ticket")

    with monkeypatch.context() as patch:
        patch.setattr(Hiding, "has", lambda *_: True)
        patch.setattr(Hiding, "wait", slowly)
        await asyncio.gather(*(keep_reading() for _ in range(readers)))
    assert readers * rounds <= len(tries) <= 1.4 * readers * rounds + SAVED_HEDGES


@simulated(builtin_workers=False, shards=1)
async def test_a_crowd_of_readers_of_summaries_leaves_turns_of_the_loop_between_them(shop):
    await shop.store(record("ticket", "some words"))
    await shop.store(summary("week", ["ticket"], "a summary"))
    in_this_turn, counts = Counter(), []

    def note(frame):
        if frame.f_code is reads.get_artifact.__code__:
            in_this_turn[store := current().name] += 1
            counts.append(in_this_turn[store])
            asyncio.get_running_loop().call_soon(in_this_turn.pop, store, None)

    await calls_by_step(shop.world, asyncio.gather(*(shop.text("week") for _ in range(40))), note)
    assert len(counts) >= 40 and max(counts) == 1
