"""Measures a call's work without a clock: by the calls of functions in each step of the event loop."""

import sys
from collections import Counter
from collections.abc import Awaitable, Callable
from typing import Any

from tests.simulation.world import World


async def calls_by_step(world: World, work: Awaitable[Any], counts: Callable[[Any], bool] | None = None) -> list[int]:
    """During a step nobody else is served. `counts` is asked about the frame of each call of a Python function."""
    loop, calls = world.loop, Counter[int]()

    def note(frame, event, _):
        if counts is None or (event == "call" and counts(frame)):
            calls[loop.steps] += 1

    sys.setprofile(note)
    try:
        await work
    finally:
        sys.setprofile(None)
    return list(calls.values())
