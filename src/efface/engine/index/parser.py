"""An item enters the index in one step. A long one's words are found beforehand, between turns of the event loop."""

from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager

from efface.base.items import Item
from efface.base.tasks import paced_by
from efface.engine.effort import STEP_US, words_us
from efface.engine.index.terms import delimited

_LEAST_SLOW_CHARS = 16_384


def _slow_texts(items: Iterable[Item]) -> list[str]:
    """None, unless they would make a long step together."""
    texts = [chunk.text for item in items if item.body for chunk in item.body.chunks]
    if sum(map(len, texts)) < _LEAST_SLOW_CHARS or sum(map(words_us, texts)) < 4 * STEP_US:
        return []
    return list(filter(words_us, texts))


class Parser:
    def __init__(self) -> None:
        self.parsed: dict[str, bytes] = {}

    def is_ready_for(self, items: Iterable[Item]) -> bool:
        return all(map(self.parsed.__contains__, _slow_texts(items)))

    @asynccontextmanager
    async def ahead(self, items: Iterable[Item]) -> AsyncIterator[None]:
        """The words are kept only inside. It may wait, so the decision to store the items goes inside too."""
        texts = _slow_texts(items)
        try:
            async for some in paced_by((text for text in texts if text not in self.parsed), STEP_US, words_us):
                self.parsed.update(zip(some, map(delimited, some), strict=True))
            yield
        finally:
            for text in texts:
                self.parsed.pop(text, None)
