import asyncio
import gc
import sys
import weakref

from efface.node import trimming


class Payload(list):
    pass


async def test_the_cycles_of_failed_calls_are_freed_once_they_are_many(monkeypatch):
    def fail(blocks):
        payload = Payload(object() for _ in range(blocks))
        try:
            raise (failure := OSError())
        except OSError:
            assert failure.__traceback__
            return weakref.ref(payload)

    monkeypatch.setattr(trimming, "LOOK_S", 0.001)
    gc.disable()
    try:
        collecting = asyncio.create_task(trimming.collect_after_growth())
        await asyncio.sleep(0)
        few = fail(1000)
        await asyncio.sleep(0.01)
        assert few() is not None
        many = fail(sys.getallocatedblocks() + trimming.WORTH_COLLECTING_BLOCKS)
        async with asyncio.timeout(60):
            while many() is not None:
                await asyncio.sleep(0.001)
        collecting.cancel()
    finally:
        gc.enable()
