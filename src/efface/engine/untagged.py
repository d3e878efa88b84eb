"""The addresses and numbers of the items that have too many to be tagged as they are stored (traces.py).

Each is parsed once, in steps. Half of each address's digest is kept, until the item is hidden or changed.
"""

import asyncio
from collections.abc import Iterable, Sequence
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from efface.base.items import Item, Kind, record_detail
from efface.engine.traces import Traces, texts_of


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

    async def among(self, addresses: Sequence[bytes]) -> list[bytes]:
        await self.parse()
        [held], asked = self._parts, _halves(addresses)
        return list(compress(addresses, held.searchsorted(asked) < held.searchsorted(asked, "right")))


class Untagged(dict[bytes, Addresses]):
    """By living item."""

    def discard(self, keys: Iterable[bytes]) -> None:
        for key in self.keys() & keys if self else ():
            del self[key]
