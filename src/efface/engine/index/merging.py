"""Makes one answer out of what several nodes found, or of rows that were read from the disk."""

from collections.abc import Hashable, Sequence
from typing import TypeVar

import numpy as np

from efface.engine.index.hits import encode_reply, item_of
from efface.engine.index.kernel import Array, ffi, i32, lib, u16
from efface.engine.query import TIE, Gathered, Matches, Query, Ranking, Statistics

T = TypeVar("T")

PRECISE = 1 << 30  # a cosine or a fused score of 1
_ROUNDING = 1.005  # the kernel rounds a row's damping, by under a thousandth


def merge(parts: Sequence[Gathered], query: Query) -> tuple[bytes, bool]:
    """The JSON array of hits, and whether anything was left out."""
    nearest = [ranked for part in parts for ranked in part.nearest]
    matches, scale = _score_together([matches for part in parts for matches in part.matches], query)
    hits = page_of(_best_first(nearest, query), _best_first(matches, query), scale, query)
    return encode_reply(hits), any(part.partial for part in parts)


def statistics_wanted(parts: Sequence[Gathered], query: Query) -> Statistics | None:
    """Those that the nodes must search by again, if one may have kept back a match that belongs in the answer.

    Each has sent its best under its own statistics, and a term may be rare on one and common in the tenant.
    In a collapsed search, those statistics have also chosen the chunk that stands for each record.
    """
    nodes, deep = [matches for part in parts for matches in part.matches], max(query.k, query.candidates)
    if query.only_count:  # A tenant with no records has no statistics, and may get its first before the next round.
        return _summed(nodes) if nodes else None
    if query.statistics or len(nodes) < 2:
        return None
    if query.collapse and any(matches.hits for matches in nodes):
        return _summed(nodes)
    if not (cut := [matches for matches in nodes if len(matches.hits) >= deep]):
        return None
    whole = _summed(nodes)
    scores, weights, _ = _scores(whole, b"".join(matches.counts for matches in nodes))
    last = np.sort(scores)[-(deep if query.vector else query.k)]
    return whole if any(_most_kept_back(matches, whole, weights) >= last for matches in cut) else None


def _most_kept_back(matches: Matches, whole: Statistics, weights: list[float]) -> float:
    """No match that the node has not sent can score more under the whole's statistics."""
    own, terms = matches.statistics, len(weights)
    [last], own_weights, _ = _scores(own, matches.counts[-2 * terms :])
    by_term = max(weight / its for weight, its in zip(weights, own_weights, strict=True))
    by_length = max(1, own.rows * max(whole.words, 1) / max(whole.rows * own.words, 1))
    return (int(last) + terms) * by_term * by_length * _ROUNDING + terms


def _best_first(ranking: Ranking, query: Query) -> list[tuple[int, Hashable, bytes]]:
    """Each row or item once: two slices hold the same record while it moves between them."""
    best: dict[Hashable, tuple[int, Hashable, bytes]] = {}
    for rank, id_, hit in sorted(ranking, reverse=True):
        identity = item_of(hit) if query.collapse else id_
        best.setdefault(identity, (rank, identity, hit))
    return list(best.values())


def page_of(
    nearest: Sequence[tuple[int, Hashable, T]],
    matches: Sequence[tuple[int, Hashable, T]],
    word_scale: float,
    query: Query,
) -> list[tuple[float, T]]:
    """The hits of the reply, with their scores. In the rankings each has a rank, and what a reply holds only once."""
    if not (query.vector and query.text):
        ranking, scale = (nearest, PRECISE) if query.vector else (matches, word_scale)
        return [((rank >> 32) / scale, hit) for rank, _, hit in ranking[query.offset : query.k]]
    deep = max(query.k, query.candidates)
    matches, nearest, fused = matches[:deep], nearest[:deep], ffi.new("Best *")
    both = [*matches, *nearest]
    ids = {identity: number for number, (_, identity, _) in enumerate(both)}
    lib.fuse([ids[identity] for _, identity, _ in both], len(matches), len(nearest), query.k, query.weights, fused)
    winners = fused.found[min(query.offset, fused.count) : fused.count]
    return [((found.rank >> 32) / PRECISE, both[found.origin][2]) for found in winners]


def _score_together(nodes: Sequence[Matches], query: Query) -> tuple[Ranking, float]:
    """Under the statistics of all the nodes."""
    hits = [hit for matches in nodes for hit in matches.hits]
    if not hits:
        return [], 1
    scores, _, scale = _scores(query.statistics or _summed(nodes), b"".join(matches.counts for matches in nodes))
    # A hit whose row could not be read is empty.
    ids = [id_ for matches in nodes for id_ in matches.ids]
    ranked = [
        (score << 32 | id_ & TIE, id_, hit) for score, id_, hit in zip(scores.tolist(), ids, hits, strict=True) if hit
    ]
    return ranked, scale


def _summed(nodes: Sequence[Matches]) -> Statistics:
    all_ = [matches.statistics for matches in nodes]
    rows_by_term = list(map(sum, zip(*[each.rows_by_term for each in all_], strict=True)))
    return Statistics(sum(each.rows for each in all_), sum(each.words for each in all_), rows_by_term, all_[0].joins)


def _scores(statistics: Statistics, counts: bytes) -> tuple[Array, list[float], float]:
    """Each hit's score, the most that each term can add to one, and what a score of 1 becomes."""
    weights = ffi.new("Weight[]", [(0, rows) for rows in statistics.rows_by_term])
    for term, joins in enumerate(statistics.joins):
        weights[term].joins = joins
    scores, totals = np.zeros(len(counts) // 2 // len(weights), np.int32), (statistics.rows, statistics.words)
    scale = lib.score_counts(weights, len(weights), *totals, u16(counts), len(scores), i32(scores))
    return scores, [weight.bound for weight in weights], scale
