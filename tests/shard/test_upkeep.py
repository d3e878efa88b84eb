import asyncio
from types import SimpleNamespace

from efface.shard.upkeep import build_indexes


class Building:
    """A slice whose index has one step to do, which ends when it is told to."""

    def __init__(self) -> None:
        self.upkeep, self.closed, self.index_is_due = asyncio.Lock(), False, True
        self.begun, self.may_end = asyncio.Event(), asyncio.Event()

    async def maintain_index(self) -> None:
        self.begun.set()
        async with self.upkeep:
            await self.may_end.wait()
        self.index_is_due = False


async def test_a_long_training_keeps_no_other_slice_waiting(monkeypatch):
    monkeypatch.setattr("efface.shard.upkeep.LONG_STEP_S", 0.01)
    large, small = Building(), Building()
    store = SimpleNamespace(index_due=dict.fromkeys([large, small]), index_stirred=None)
    building = asyncio.create_task(build_indexes(store))
    await asyncio.wait_for(small.begun.wait(), 30)
    assert large.upkeep.locked()
    building.cancel()
