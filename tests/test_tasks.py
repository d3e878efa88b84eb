import asyncio
import inspect

import pytest

from efface.base.errors import Unavailable
from efface.base.tasks import attempt, attempt_all, attempt_all_for_client, together


async def fail_when(moment):
    await moment
    raise Unavailable("a part failed")


async def test_a_failure_at_the_moment_of_a_cancellation_does_not_hide_it():
    moment = asyncio.get_running_loop().create_future()
    task = asyncio.ensure_future(attempt(together(fail_when(moment), asyncio.sleep(60))))
    for _ in range(3):
        await asyncio.sleep(0)
    moment.set_result(None)
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled()


async def test_a_failure_alone_is_raised_as_it_is_every_time():
    for _ in range(2):
        with pytest.raises(Unavailable, match="a part failed"):
            await together(fail_when(asyncio.sleep(0)), asyncio.sleep(60))


@pytest.mark.parametrize("side_by_side", [attempt_all, attempt_all_for_client])
async def test_work_that_is_cancelled_before_it_begins_is_not_left_unawaited(side_by_side):
    coroutine, future = asyncio.sleep(60), asyncio.get_running_loop().create_future()
    task = asyncio.ensure_future(side_by_side([coroutine, future]))
    await asyncio.sleep(0)
    task.cancel()
    await asyncio.wait([task])
    assert inspect.getcoroutinestate(coroutine) == inspect.CORO_CLOSED and future.cancelled()
