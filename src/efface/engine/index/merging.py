"""Makes one answer out of what several nodes found, or of rows that were read from the disk."""

from collections.abc import Sequence

import numpy as np

from efface.engine.index.hits import encode_reply
from efface.engine.index.kernel import ffi, i32, lib
from efface.engine.query import Gathered, Matches, Query

Ranking = list[tuple[int, bytes]]  # each rank is a score in fixed point << 32 | what breaks ties on every replica

PRECISE = 1 << 30  # a cosine or a fused score of 1


def merge(parts: Sequence[Gathered], query: Query) -> tuple[bytes, bool]:
    """The JSON array of hits, and whether anything was left out."""
    nearest = best_first([ranked for part in parts for ranked in part.nearest])
    matches, scale = _score_together([matches for part in parts for matches in part.matches])
    return final_reply(nearest, matches, scale, query), any(part.partial for part in parts)


def best_first(ranking: Ranking) -> Ranking:
    """Each hit once: two slices hold the same record while it moves between them."""
    ranks = {hit: rank for rank, hit in sorted(ranking)}
    return sorted(zip(ranks.values(), ranks, strict=True), reverse=True)


def final_reply(nearest: Ranking, matches: Ranking, word_scale: float, query: Query) -> bytes:
    if not (query.vector and query.text):
        ranking, scale = (nearest, PRECISE) if query.vector else (matches, word_scale)
        return encode_reply(((rank >> 32) / scale, hit) for rank, hit in ranking[: query.k])
    deep = max(query.k, query.candidates)
    matches, nearest, fused = matches[:deep], nearest[:deep], ffi.new("Best *")
    hits = [hit for _, hit in matches + nearest]
    ids = {hit: number for number, hit in enumerate(hits)}
    lib.fuse([ids[hit] for hit in hits], len(matches), len(nearest), query.k, fused)
    return encode_reply(((found.rank >> 32) / PRECISE, hits[found.origin]) for found in fused.found[0 : fused.count])


def _score_together(nodes: Sequence[Matches]) -> tuple[Ranking, float]:
    """Under the statistics of all the nodes, since a term may be rare on one and common in the tenant."""
    hits = [hit for matches in nodes for hit in matches.hits]
    if not hits:
        return [], 1
    holders = map(sum, zip(*[matches.rows_by_term for matches in nodes], strict=True))
    weights, scores = ffi.new("Weight[]", [(0, rows) for rows in holders]), np.zeros(len(hits), np.int32)
    counts = np.frombuffer(b"".join(matches.counts for matches in nodes), np.uint16).reshape(len(hits), len(weights))
    totals = sum(matches.rows for matches in nodes), sum(matches.words for matches in nodes)
    scale = lib.score_counts(
        weights, len(weights), *totals, ffi.from_buffer("uint16_t[]", counts), len(hits), i32(scores)
    )
    # A hit whose row could not be read is empty.
    ties = [tie for matches in nodes for tie in matches.ties]
    ranked = [(score << 32 | tie, hit) for score, tie, hit in zip(scores.tolist(), ties, hits, strict=True) if hit]
    return best_first(ranked), scale
