"""An item enters the index in one step. A long one's words are found beforehand, between turns of the event loop."""

import asyncio
from collections.abc import AsyncIterator, Iterable
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext

from efface.base.items import Item
from efface.base.tasks import paced_by
from efface.engine.cost import STEP_US, stemming_us, words_us
from efface.engine.index.terms import words_of

_LEAST_SLOW_CHARS = 16_384

_Text = tuple[str, str]  # with its language
# Of each step's length. Another tenant's write waits ten times for a disk or a peer, and would meet a step after each.
REST_SHARE = 0.1


def _cost_us(text: _Text) -> int:
    return words_us(text[0]) + (stemming_us(text[0]) if text[1] else 0)


def _slow_texts(items: Iterable[Item], language: str) -> list[_Text]:
    """None, unless they would make a long step together."""
    plain = [chunk.text for item in items if item.body for chunk in item.body.chunks]
    texts = [(text, language) for text in plain] if sum(map(len, plain)) >= _LEAST_SLOW_CHARS else []
    return list(filter(_cost_us, texts)) if sum(map(_cost_us, texts)) >= 4 * STEP_US else []


class Parser:
    def __init__(self) -> None:
        self.parsed: dict[_Text, bytes] = {}

    def is_ready_for(self, items: Iterable[Item], language: str) -> bool:
        return all(map(self.parsed.__contains__, _slow_texts(items, language)))

    def ahead(self, items: Iterable[Item], language: str) -> AbstractAsyncContextManager[None]:
        """The words are kept only inside. It may wait, so the decision to store the items goes inside too."""
        return self._parsing(texts) if (texts := _slow_texts(items, language)) else nullcontext()

    @asynccontextmanager
    async def _parsing(self, texts: list[_Text]) -> AsyncIterator[None]:
        try:
            async for some in paced_by((text for text in texts if text not in self.parsed), STEP_US, _cost_us):
                self.parsed.update({text: words_of(*text) for text in some})
                await asyncio.sleep(REST_SHARE * sum(map(_cost_us, some)) / 1e6)
            yield
        finally:
            for text in texts:
                self.parsed.pop(text, None)
