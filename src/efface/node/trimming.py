"""Gives the machine back the memory that a start, an import, a copy or a training has used only for a while."""

import gc
import sys
from collections.abc import Callable
from typing import NoReturn

from efface.base.disk import Disk
from efface.base.memory import give_back_free_pages, resident_bytes
from efface.base.tasks import every

LOOK_S = 10.0
WORTH_TRIMMING_BYTES = 16 << 20
LOOKS_AFTER_GROWTH = 3  # a training frees its memory only as it ends
WORTH_COLLECTING_BLOCKS = 500_000  # about 50 MB of small objects


async def collect_after_growth() -> NoReturn:
    """A call that fails after a long wait leaves a cycle through its traceback, which only a full collection frees.

    That is a pause, so it comes only when the objects have grown by half since the last one.
    """
    kept_blocks = sys.getallocatedblocks()

    async def look() -> None:
        nonlocal kept_blocks
        if sys.getallocatedblocks() > kept_blocks + max(kept_blocks // 2, WORTH_COLLECTING_BLOCKS):
            gc.collect()
            kept_blocks = sys.getallocatedblocks()

    await every(LOOK_S, look)


async def trim_after_growth(disk: Disk, trim_more: Callable[[], object] = lambda: None) -> NoReturn:
    """A process that does not grow is left alone, since it would only have to fetch the pages again."""
    settled_bytes = looks_left = 0

    async def look() -> None:
        nonlocal settled_bytes, looks_left
        if resident_bytes() > settled_bytes + WORTH_TRIMMING_BYTES:
            looks_left = LOOKS_AFTER_GROWTH
        if looks_left:
            await disk.run(trim_more)
            await disk.run(give_back_free_pages)
            settled_bytes, looks_left = resident_bytes(), looks_left - 1

    await every(LOOK_S, look)
