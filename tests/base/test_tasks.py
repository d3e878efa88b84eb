"""The helpers that run work side by side."""

import asyncio
import gc

from efface.base.errors import Unavailable
from efface.base.tasks import attempt_all


async def test_calls_that_are_given_up_at_once_leave_no_unhandled_error():
    loop, unhandled = asyncio.get_running_loop(), []
    loop.set_exception_handler(lambda _, context: unhandled.append(context["message"]))

    def refused():
        call = loop.create_future()
        call.set_exception(Unavailable("refused"))
        return call

    async def ask():
        asyncio.current_task().cancel()
        await attempt_all(refused() for _ in range(2))

    await asyncio.wait([asyncio.create_task(ask())])
    gc.collect()
    assert unhandled == []
