"""A search for a phrase. The index has no positions, so this reads the best hits that hold all of its words."""

import asyncio
from collections.abc import Iterable, Sequence
from functools import partial
from typing import TypeVar

import msgspec
from msgspec import Raw, Struct

from efface.api import limits
from efface.api.service import Answers
from efface.base.errors import Overloaded
from efface.base.tasks import paced_by
from efface.engine.query import Query
from efface.engine.search import item_of, phrase_test
from efface.server.long_searches import LONG_PATIENCE_S, LongSearches
from efface.server.search_pages import EncodedHits

A = TypeVar("A")

_BYTES_A_STEP = 8 << 10  # about a millisecond, if the text is not ASCII


class _Hit(Struct, gc=False):
    text: str


_decode_reply, _decode_hit = msgspec.json.Decoder(EncodedHits).decode, msgspec.json.Decoder(_Hit).decode


class Phrase:
    def __init__(self, long: LongSearches, tenant: bytes, query: Query) -> None:
        """Changes the query to one for all the hits that may be read."""
        self._long, self._tenant, self._text = long, tenant, query.text or ""
        self._offset, self._k, self._is_collapsed = query.offset, query.k, query.collapse
        query.offset, query.k, query.candidates, query.collapse = 0, limits.HITS, limits.HITS, False

    async def cut_from(self, found: bytes) -> bytes:
        reply, holds_it, kept = _decode_reply(found), phrase_test(self._text), dict[bytes | int, Raw]()
        async for hits in paced_by(reply.hits, _BYTES_A_STEP, len):
            for hit in hits:
                if holds_it(_decode_hit(hit).text):
                    kept.setdefault(item_of(bytes(hit)) if self._is_collapsed else len(kept), hit)
            if len(kept) >= self._k:
                break
        if len(kept) < self._k and len(reply.hits) == limits.HITS and not reply.partial:
            reply.partial = reply.too_common = True
        reply.hits = list(kept.values())[self._offset : self._k]
        return msgspec.json.encode(reply)

    def answer(self, answer: Answers[A], asked: Sequence[A], replies: Iterable[bytes | Exception]) -> None:
        def tell(cut: asyncio.Future[bytes]) -> None:
            if not cut.cancelled():
                answer(asked, [error if isinstance(error := cut.exception(), Exception) else cut.result()])

        [reply] = replies
        try:
            if isinstance(reply, bytes):
                cutting = self._long.run(self._tenant, partial(self.cut_from, reply), LONG_PATIENCE_S, has_hits=True)
                cutting.add_done_callback(tell)
            else:
                answer(asked, [reply])
        except Overloaded as refusal:
            answer(asked, [refusal])
