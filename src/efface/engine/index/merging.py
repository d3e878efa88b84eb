"""Makes one answer out of what several nodes found, or of rows that were read from the disk."""

from collections.abc import Sequence

import numpy as np

from efface.engine.index.hits import encode_reply
from efface.engine.index.kernel import ffi, i32, lib, u16
from efface.engine.index.matching import ranked_rows
from efface.engine.query import Gathered, Matches, Query

Ranking = list[tuple[int, bytes]]  # each rank is a score in fixed point << 32 | what breaks ties on every replica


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
        ranking, scale = (nearest, lib.ONE) if query.vector else (matches, word_scale)
        return encode_reply(((rank >> 32) / scale, hit) for rank, hit in ranking[: query.k])
    deep = max(query.k, query.candidates)
    matches, nearest = matches[:deep], nearest[:deep]
    hits = [hit for _, hit in matches + nearest]
    ids, pools = {hit: number for number, hit in enumerate(hits)}, ffi.new("Pool[2]")
    for pool, ranking in zip(pools, (matches, nearest), strict=True):
        pool.count, pool.rows = len(ranking), [ids[hit] for _, hit in ranking]
    lib.fuse(pools, pools + 1, query.k)
    return encode_reply(((rank >> 32) / lib.ONE, hits[number]) for rank, _, number in ranked_rows(pools[0]))


def _score_together(nodes: Sequence[Matches]) -> tuple[Ranking, float]:
    """Under the statistics of all the nodes, since a term may be rare on one and common in the tenant."""
    hits = [hit for matches in nodes for hit in matches.hits]
    if not hits:
        return [], 1
    holders = [*map(sum, zip(*[matches.rows_by_term for matches in nodes], strict=True))]
    terms, scores = ffi.new("Terms *", {"count": len(holders), "holders": holders}), np.zeros(len(hits), np.int32)
    terms.rows, terms.words = sum(matches.rows for matches in nodes), sum(matches.words for matches in nodes)
    counts = np.frombuffer(b"".join(matches.counts for matches in nodes), np.uint16).reshape(len(hits), len(holders))
    lib.weigh_terms(terms)
    lib.score_counts(terms, u16(counts), len(hits), i32(scores))
    # A hit whose row could not be read is empty.
    ties = [tie for matches in nodes for tie in matches.ties]
    ranked = [(score << 32 | tie, hit) for score, tie, hit in zip(scores.tolist(), ties, hits, strict=True) if hit]
    return best_first(ranked), terms.scale
