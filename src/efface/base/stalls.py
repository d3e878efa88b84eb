"""Shows owed work that makes no progress, whatever the reason, and logs where the process's tasks stand."""

import asyncio
import logging
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Mapping
from typing import Any, NoReturn

from efface.base.notices import Notices

log = logging.getLogger(__name__)

LOOK_S = 10.0
PATIENCE_S = 60.0
_SHOWN = 3


async def watch(
    notices: Notices,
    name: str,
    owed: Callable[[], Mapping[Any, str]],
    patience_s: Callable[[], float] = lambda: PATIENCE_S,
) -> NoReturn:
    """`owed` describes each piece of work, under a key that changes with its progress."""
    looks: dict[Hashable, int] = {}  # counted, so that a pause of the whole node is no stall
    was_stalled = False
    while True:
        await asyncio.sleep(LOOK_S)
        work, limit_s = owed(), patience_s()
        looks = {key: looks.get(key, -1) + 1 for key in work}
        stalled = list(dict.fromkeys(work[key] for key in work if looks[key] * LOOK_S >= limit_s))
        if not stalled:
            notices.clear(f"stalled_{name}")
        else:
            listed = ", ".join(stalled[:_SHOWN]) + ", and more" * (len(stalled) > _SHOWN)
            notices.problem(f"stalled_{name}", f"it has been at this for over {limit_s:.0f} s: {listed}")
            for stack, count in () if was_stalled else _stacks():
                log.warning("%d of its tasks wait at %s", count, stack)
        was_stalled = bool(stalled)


def _stacks() -> list[tuple[str, int]]:
    """Places in the code, and no values."""
    return sorted(Counter(" > ".join(_places(task.get_coro())) for task in asyncio.all_tasks()).items())


def _places(awaited: Any) -> Iterator[str]:
    while frame := getattr(awaited, "cr_frame", None):
        yield f"{frame.f_globals['__name__']}:{frame.f_lineno} {frame.f_code.co_name}"
        awaited = awaited.cr_await
