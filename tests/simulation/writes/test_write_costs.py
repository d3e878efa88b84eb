"""The work of one small write on three replicas, counted so that no later change adds to it unseen."""

from collections import Counter

import pytest

from efface.engine.cost import parsing_us
from efface.engine.traces import Traces
from efface.shard import calls
from efface.shard.replica import Replica
from efface.shard.replication.primary import Primary
from tests.fakes.disk import MemoryDisk
from tests.simulation.loop import current
from tests.simulation.plain import record
from tests.simulation.scripted import simulated
from tests.simulation.steps import calls_by_step

COUNTED = {MemoryDisk.sync.__code__: "syncs", Traces.tags.__code__: "parses"}


async def work_of(shop, monkeypatch, *records) -> Counter[str]:
    """Heartbeats aside."""
    counts, run = Counter[str](), MemoryDisk.run

    def counted_run(disk, work):
        counts["thread calls"] += "store" in current().name
        return run(disk, work)

    def note_message(_, __, call):
        is_own = isinstance(call, calls.WriteRecords | calls.Confirm)
        counts["messages"] += is_own or (isinstance(call, calls.Replicate) and bool(call.changes))

    def note_call(frame):
        if (name := COUNTED.get(frame.f_code)) and (name != "syncs" or "store" in current().name):
            counts[name] += 1
        if frame.f_code is parsing_us.__code__ and not frame.f_locals["frame"]:
            counts["estimates"] += 1
        return False

    monkeypatch.setattr(MemoryDisk, "run", counted_run)
    shop.world.wires.taps.append(note_message)
    await calls_by_step(shop.world, shop.store(*records), note_call)
    return counts


@pytest.mark.parametrize(
    ("names", "messages", "estimates"), [(["old"], 5, 1), (["new"], 5, 1), (list("0123456789"), 5, 10)]
)
@simulated(builtin_workers=False)
async def test_a_small_write_is_parsed_once_and_takes_each_replica_one_thread_call(
    shop, monkeypatch, names, messages, estimates
):
    shop = shop.through("n1")
    await shop.store(record("old", "text"))
    work = await work_of(shop, monkeypatch, *(record(name, "other words") for name in names))
    assert work == {"thread calls": 3, "syncs": 6, "messages": messages, "parses": len(names), "estimates": estimates}


@simulated(builtin_workers=False)
async def test_a_write_is_resumed_once_for_its_commit_and_a_confirmation_takes_no_task(shop):
    def note_call(frame):
        resumed[frame.f_code] += 1
        return False

    shop, resumed = shop.through("n1"), Counter()
    await shop.store(record("old", "text"))
    await calls_by_step(shop.world, shop.store(record("old", "other words")), note_call)
    assert resumed[Primary.committed.__code__] == 2  # as it begins, and as it ends
    assert resumed[Replica.confirm.__code__] == 2  # once on each backup
    assert not resumed[Replica._confirm_in_steps.__code__]
