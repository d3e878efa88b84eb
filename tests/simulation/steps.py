"""Measures a call's work without a clock: by the calls of functions in each step of the event loop."""

import sys
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Any

from tests.simulation.loop import current
from tests.simulation.world import World

A_CALL_S = 5e-8  # or a return


async def calls_by_step(
    world: World, work: Awaitable[Any], counts: Callable[[Any], bool] | None = None, take_time: bool = False
) -> list[int]:
    """During a step nobody else is served. `counts` is asked about the frame of each call of a Python function.

    If the calls `take_time`, a process stands still after a long step, as it would have during it.
    """
    loop, calls, outside = world.loop, Counter[int](), current().context.copy()

    def note(frame, event, _):
        if counts is None or (event == "call" and counts(frame)):
            calls[loop.steps] += 1
            if take_time and not calls[loop.steps] % 100_000:
                (process := current()).pauses += 1
                loop.call_later(calls[loop.steps] * A_CALL_S, loop.resume, process, context=outside)

    sys.setprofile(note)
    try:
        await work
    finally:
        sys.setprofile(None)
    return list(calls.values())
