"""Makes one ranking out of what several slices found, and out of a vector search and a keyword search."""

from collections.abc import Sequence
from operator import itemgetter

import numpy as np

from efface.engine.index.hits import encode_reply
from efface.engine.index.kernel import lib
from efface.engine.query import Gathered, Matches, Query

Ranking = list[tuple[float, bytes]]

_K1, _B = 1.2, 0.75  # as in native/matches.c
_score = itemgetter(0)


def merge(parts: Sequence[Gathered], query: Query) -> tuple[bytes, bool]:
    """The JSON array of hits, and whether anything was left out."""
    nearest = best_first([scored for part in parts for scored in part.nearest])
    matches = _score_together([matches for part in parts for matches in part.matches])
    return final_reply(nearest, matches, query), any(part.partial for part in parts)


def best_first(ranking: Ranking) -> Ranking:
    """Each hit once: two slices hold the same record while it moves between them."""
    scores = {hit: score for score, hit in ranking}
    return sorted(zip(scores.values(), scores, strict=True), key=_score, reverse=True)


def depth(query: Query) -> int:
    """How many of the nearest rows can affect the answer."""
    return max(query.k, query.candidates) if query.vector and query.text else query.k


def final_reply(nearest: Ranking, matches: Ranking, query: Query) -> bytes:
    if not (query.vector and query.text):
        return encode_reply((nearest or matches)[: query.k])
    # Reciprocal rank fusion. Ties go to the words, which are the more specific request.
    deep = depth(query)
    fused = {hit: 1 / rank for rank, (_, hit) in enumerate(matches[:deep], lib.FUSION_OFFSET + 1)}
    for rank, (_, hit) in enumerate(nearest[:deep], lib.FUSION_OFFSET + 1):
        fused[hit] = fused.get(hit, 0) + 1 / rank
    return encode_reply((fused[hit], hit) for hit in sorted(fused, key=fused.__getitem__, reverse=True)[: query.k])


def _score_together(slices: Sequence[Matches]) -> Ranking:
    """BM25 under the statistics of all the slices, since a term may be rare in one and common in the tenant."""
    hits = [hit for matches in slices for hit in matches.hits]
    if not hits:
        return []
    rows, words = sum(matches.rows for matches in slices), sum(matches.words for matches in slices)
    holding = np.sum([matches.rows_by_term for matches in slices], axis=0)
    idf = np.log1p((rows - holding + 0.5) / (holding + 0.5))
    table = np.frombuffer(b"".join(matches.counts for matches in slices), np.uint32).reshape(len(hits), -1)
    lengths, counts = table[:, :1], table[:, 1:]
    scores = (idf * (_K1 + 1) * counts / (counts + _K1 * (1 - _B + _B * lengths * (rows / words)))).sum(axis=1)
    # A hit whose row could not be read is empty.
    return best_first([scored for scored in zip(scores.tolist(), hits, strict=True) if scored[1]])
