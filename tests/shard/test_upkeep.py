import asyncio
from types import SimpleNamespace

from efface.base.tasks import Signal
from efface.shard.upkeep import build_indexes


class Building:
    """A slice whose index has one step to do, which ends when it is told to."""

    shard = 0

    def __init__(self) -> None:
        self.upkeep, self.closed, self.index_is_due = asyncio.Lock(), False, True
        self.begun, self.may_end = asyncio.Event(), asyncio.Event()

    async def maintain_index(self) -> None:
        self.begun.set()
        async with self.upkeep:
            await self.may_end.wait()
        self.index_is_due = False


def store_with(due, copied=(), run_paced=None):
    return SimpleNamespace(
        index_due=dict.fromkeys(due),
        index_stirred=Signal(),
        replicas={0: SimpleNamespace(copied=copied)},
        env=SimpleNamespace(pace=SimpleNamespace(run=run_paced)),
    )


async def test_the_index_of_a_copy_waits_for_the_background_pace_and_keeps_no_other_waiting():
    copy, serving, is_paid = Building(), Building(), asyncio.Event()

    async def run_paced(work):
        await is_paid.wait()
        await work

    building = asyncio.create_task(build_indexes(store_with([copy, serving], [copy], run_paced)))
    await asyncio.wait_for(serving.begun.wait(), 30)
    assert not copy.begun.is_set()
    is_paid.set()
    await asyncio.wait_for(copy.begun.wait(), 30)
    building.cancel()


async def test_a_long_training_keeps_no_other_slice_waiting(monkeypatch):
    monkeypatch.setattr("efface.shard.upkeep.LONG_STEP_S", 0.01)
    large, small = Building(), Building()
    building = asyncio.create_task(build_indexes(store_with([large, small])))
    await asyncio.wait_for(small.begun.wait(), 30)
    assert large.upkeep.locked()
    building.cancel()
