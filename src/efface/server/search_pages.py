"""Pages of a search that never overlap, whichever replica answers and whatever is written between them.

A cursor lists the hits that have been served. The next page is a search that goes so much deeper, and leaves them out.
Nothing is kept on a node, and the index, the cache and other nodes see an ordinary search.

A cursor is sealed, and inside it are only digests under the audit key. Nothing tells its holder whether it lists a
record that no search finds.
"""

from array import array
from base64 import b64decode, urlsafe_b64encode
from collections.abc import Iterable, Sequence
from typing import TypeVar

import msgspec
from msgspec import Raw, Struct

from efface.api import limits
from efface.api import schemas as s
from efface.api.service import Answers
from efface.base.digests import DIGEST_BYTES
from efface.base.errors import Refused
from efface.erasure.cursors import bad_cursor
from efface.server.front import Front

A = TypeVar("A")

_NAME_BYTES = 8  # of each hit in a cursor


class EncodedHits(Struct, gc=False):
    hits: list[Raw]
    partial: bool
    cached: bool
    reembedding: bool | msgspec.UnsetType = msgspec.UNSET
    too_common: bool | msgspec.UnsetType = msgspec.UNSET
    next: str | msgspec.UnsetType | None = msgspec.UNSET


class _Hit(Struct, gc=False):
    record: str | None = None
    chunk: int = 0
    artifact: str = ""


_decode_reply, _decode_hit = msgspec.json.Decoder(EncodedHits).decode, msgspec.json.Decoder(_Hit).decode


class Page:
    def __init__(self, front: Front, tenant: bytes, request: s.Search) -> None:
        """Refuses a cursor that another search gave. `k`, `candidates` and `with_meta` may change between pages."""
        self._front, self._is_collapsed = front, request.collapse
        kinds, narrowing = sorted(set(request.kinds or ())), request.filter or None
        # A client may send one page's vector as numbers, and the next one's packed on a stream.
        vector = array("f", request.vector).tobytes() if isinstance(request.vector, list) else request.vector
        asked = vector, request.text, request.match, kinds, narrowing, request.collapse
        self._search = front.digests.of_search(tenant, msgspec.json.encode(asked, order="sorted"))
        self._served = self._served_in(request.cursor) if request.cursor else []
        self.depth = min(len(self._served) + request.k, limits.HITS)

    def _served_in(self, cursor: str) -> list[bytes]:
        try:
            opened = self._front.sealer.open("cursor", b64decode(cursor, b"-_", validate=True))
        except ValueError:
            raise bad_cursor() from None
        if not opened.startswith(self._search):
            problem = "`cursor` is from another search; send the same tenant, `vector`, `text`, `match`, `kinds`,"
            raise Refused(400, "bad_cursor", f"{problem} `filter` and `collapse` for every page")
        return [opened[at : at + _NAME_BYTES] for at in range(DIGEST_BYTES, len(opened), _NAME_BYTES)]

    def cut_from(self, found: bytes) -> bytes:
        """The page's reply, out of that of a search for `depth` hits."""
        reply, served = _decode_reply(found), set(self._served)
        unserved = {name: hit for hit in reply.hits if (name := self._name_of(hit)) not in served}
        names = list(unserved)[: self.depth - len(self._served)]
        reply.next = None
        may_have_more = len(unserved) > len(names) or len(reply.hits) >= self.depth
        if may_have_more and self.depth < limits.HITS:
            sealed = self._front.sealer.seal("cursor", b"".join([self._search, *self._served, *names]))
            reply.next = urlsafe_b64encode(sealed).decode()
        reply.hits = [unserved[name] for name in names]
        return msgspec.json.encode(reply)

    def answer(self, answer: Answers[A], asked: Sequence[A], replies: Iterable[bytes | Exception]) -> None:
        answer(asked, [self.cut_from(reply) if isinstance(reply, bytes) else reply for reply in replies])

    def _name_of(self, encoded: Raw) -> bytes:
        """It is the same after an edit, a redaction, a rebuild or a move."""
        hit = _decode_hit(encoded)
        chunk = 0 if self._is_collapsed else hit.chunk
        name = f"artifact {hit.artifact}" if hit.record is None else f"{chunk} {hit.record}"
        return self._front.digests.of_search(self._search, name.encode())[:_NAME_BYTES]
