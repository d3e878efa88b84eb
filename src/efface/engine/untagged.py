"""The addresses and numbers of the items that have too many to be tagged as they are stored (traces.py).

Each is parsed once, in steps. Half of each address's digest is kept, until the item is hidden or changed.
"""

import asyncio
from collections.abc import Iterable, Mapping
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from efface.base.items import Item, Kind, record_detail
from efface.base.tasks import paced_by
from efface.engine.traces import Traces, may_mention, texts_of

FEW_SOUGHT = 8
_STEP_CHARS = 1 << 15


def _halves(digests: Iterable[bytes]) -> NDArray[np.uint64]:
    return np.frombuffer(b"".join(digests), np.uint64)[::2]


class Addresses:
    """Of one version of an item. All who ask share the work of parsing it."""

    def __init__(self, traces: Traces, item: Item) -> None:
        self._traces, body, is_record = traces, item.body, item.head.kind is Kind.RECORD
        self._unparsed = texts_of(body, record_detail(body.detail) if is_record else None) if body else []
        self._parts = [_halves(())]  # in the end one, which is sorted

    async def parse(self) -> None:
        while self._unparsed:
            self._parts.append(_halves(self._traces.mentions(self._unparsed.pop())))
            if not self._unparsed:
                self._parts = [np.sort(np.concatenate(self._parts))]
            await asyncio.sleep(0)

    async def among(self, sought: Mapping[bytes, str]) -> list[bytes]:
        """Of these digests, each with its address if the asker knows that."""
        if self._unparsed and len(sought) <= FEW_SOUGHT and all(sought.values()):
            return await self._look_for(sought)
        await self.parse()
        [held], asked = self._parts, _halves(sought)
        return list(compress(sought, held.searchsorted(asked) < held.searchsorted(asked, "right")))

    async def _look_for(self, sought: Mapping[bytes, str]) -> list[bytes]:
        """Parses only the texts that may hold one, since all the items of a slice may take minutes after a start."""
        parsed = np.concatenate(self._parts)
        missing = dict(compress(sought.items(), [half not in parsed for half in _halves(sought)]))
        async for texts in paced_by(list(self._unparsed), _STEP_CHARS, lambda text: (len(text) + 64) * len(sought)):
            for text in texts:
                if any(may_mention(text, address) for address in missing.values()):
                    for digest in missing.keys() & self._traces.mentions(text):
                        del missing[digest]
            if not missing:
                break
        return [digest for digest in sought if digest not in missing]


class Untagged(dict[bytes, Addresses]):
    """By living item."""

    def discard(self, keys: Iterable[bytes]) -> None:
        for key in self.keys() & keys if self else ():
            del self[key]
