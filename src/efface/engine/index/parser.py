"""An item enters the index in one step. A long one's words are found beforehand, between turns of the event loop."""

from collections.abc import AsyncIterator, Iterable
from contextlib import asynccontextmanager

from efface.base.items import Item
from efface.base.tasks import paced_by
from efface.engine.effort import STEP_US, words_us
from efface.engine.index.terms import delimited


class Parser:
    def __init__(self) -> None:
        self.parsed: dict[str, bytes] = {}

    @asynccontextmanager
    async def ahead(self, items: Iterable[Item]) -> AsyncIterator[None]:
        """The words are kept only inside. It may wait, so the decision to store the items goes inside too."""
        texts = [chunk.text for item in items if item.body for chunk in item.body.chunks if words_us(chunk.text)]
        if sum(map(words_us, texts)) < 4 * STEP_US:
            texts = []
        try:
            async for some in paced_by((text for text in texts if text not in self.parsed), STEP_US, words_us):
                self.parsed.update(zip(some, map(delimited, some), strict=True))
            yield
        finally:
            for text in texts:
                self.parsed.pop(text, None)
