"""A client's searches by vector repeat all of their body but the vector. That part, the template, is decoded once.

The first search of a template is decoded as any other, and its request then stands for the later ones, of any tenant
and on any transport. It grants nothing: each search still has its own round, token and gate.
"""

import re
from collections.abc import Sequence
from copy import copy
from itertools import chain
from operator import attrgetter
from typing import Protocol

from efface.api import schemas as s
from efface.engine.wire import cut_vectors
from efface.server.vectors import SURELY_UNIT

_MOST_KEPT = 4096
_TELLING_BATCH, _UNCUT_BATCHES = 4, 16
_UNKEPT = re.compile(rb'\\|"(text|filter|cursor)"')  # No erasure reaches a template, so it may hold no text or id.
_parts_of, _head_bytes_of = attrgetter("data", "vector"), attrgetter("head_bytes")


class Sent(Protocol):
    data: bytes | bytearray  # its body, after `head_bytes`
    head_bytes: int
    vector: bytes  # on a stream, in place of the body's


class Templates:
    def __init__(self) -> None:
        self.requests: dict[bytes, s.Search] = {}  # Their vectors are empty.
        self._uncut_batches = 0  # that are still to come

    def cut(self, searches: Sequence[Sent]) -> tuple[Sequence[bytes], Sequence[bytes | memoryview]]:
        """The template and the vector of each. Both are empty for an unusual one, and while most have been unusual."""
        if self._uncut_batches:
            self._uncut_batches -= 1
            return (nothing := [b""] * len(searches)), nothing
        parts = [*chain.from_iterable(map(_parts_of, searches))]
        templates, vectors = cut_vectors(parts, [*map(_head_bytes_of, searches)], SURELY_UNIT)
        if len(searches) >= _TELLING_BATCH and 2 * sum(map(self.requests.__contains__, templates)) < len(searches):
            self._uncut_batches = _UNCUT_BATCHES  # Among searches by words, cutting costs 3% and gains nothing.
        return templates, vectors

    def learn(self, template: bytes, request: s.Search) -> None:
        """`request` was decoded from a body with this template."""
        # With no escape and no second `vector`, the string that was cut is the one that the decoder has taken.
        if request.paged or _UNKEPT.search(template) or template.count(b'"vector"') != 1:
            return
        if len(self.requests) >= _MOST_KEPT:
            self.requests.clear()
        self.requests[template] = kept = copy(request)
        kept.vector = b""
