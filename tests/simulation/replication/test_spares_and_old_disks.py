"""An unfilled spare is one of a write's three disks, so it must outweigh two that have lost the write unnoticed."""

import asyncio

import pytest

from efface.api import schemas as s
from efface.base.tasks import attempt
from efface.shard.replica import Replica
from tests.set_up import need
from tests.simulation.engine_faults import put_back, shards_of
from tests.simulation.plain import record
from tests.simulation.scripted import reach, simulated


@pytest.mark.parametrize("spare_loads_s", [0, 8], ids=["spare stays up", "spare restarts"])
@pytest.mark.parametrize("backup", ["old too", "emptied", "down"])
def test_an_old_primary_neither_answers_without_a_spares_writes_nor_deletes_them(backup, spare_loads_s, monkeypatch):
    load = Replica.load

    async def load_slowly(replica):
        await asyncio.sleep(spare_loads_s * (replica.env.node in replica.shard.joining))
        await load(replica)

    monkeypatch.setattr(Replica, "load", load_slowly)

    @simulated(nodes=6)
    async def script(shop):
        await shop.store(record("early", "word"), record("ticket", "word"))
        first, second, away = (shop.world.machines[name] for name in shop.shards[0].in_sync)
        away.kill(power=True)
        await reach("a spare", lambda: shop.shards[0].joining and len(shop.shards[0].trusted) == 2)
        copies = [shards_of(machine, manifests=True) for machine in (first, second)]
        await shop.store(record("late", "word"), s.Record("ticket", ["ada"], [s.Chunk("word")]))
        await shop.erase("ada")
        need(len(shop.shards[0].trusted) == 2, "the spare to be unfilled")
        for machine in first, second:
            machine.kill(power=True)
        if spare_loads_s:
            (spare := shop.world.machines[shop.shards[0].joining[0]]).kill(power=True)
            spare.start()
        put_back(first, copies[0])
        first.start()
        if backup != "down":
            put_back(second, copies[1] if backup == "old too" else {})
            second.start()
        answers = []
        for _ in range(200):
            found = await attempt(shop.through(first.name).ask("search", s.Search(text="word")))
            if found and not found.partial:
                answers.append(sorted(hit.record for hit in found.hits))
            await asyncio.sleep(0.1)
        for machine in second, away:
            machine.start()
        await shop.settle()
        assert await shop.found("word") == ["early", "late"]
        assert answers and all(answer == ["early", "late"] for answer in answers)

    script()
