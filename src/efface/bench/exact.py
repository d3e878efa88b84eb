"""Exact search over a workload, a few blocks at a time: the truth that recall is measured against."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from efface.bench.workload import CHUNKS_PER_RECORD, Ints, Vectors, Workload

DEPTH = 100  # Deep enough for ten survivors to be left after the erased are taken out.
BLOCKS_PER_PIECE = 50


@dataclass(frozen=True)
class Ranking:
    """A row for each query, best first. A chunk's number is `record * CHUNKS_PER_RECORD + index`."""

    chunks: Ints
    scores: Vectors


def pieces(workload: Workload, tenant: int) -> list[range]:
    """A tenant's blocks, in runs that fit in memory and can be ranked apart."""
    blocks = range(workload.block_count(tenant))
    return [blocks[first : first + BLOCKS_PER_PIECE] for first in blocks[::BLOCKS_PER_PIECE]]


def rank_piece(workload: Workload, tenant: int, piece: range, queries: Vectors) -> Ranking:
    blocks = [workload.block(tenant, index) for index in piece]
    scores = queries @ np.vstack([block.vectors for block in blocks]).T
    chunks = blocks[0].numbers[0] * CHUNKS_PER_RECORD + np.arange(scores.shape[1])
    return _best(np.broadcast_to(chunks, scores.shape), scores)


def combine(rankings: Iterable[Ranking]) -> Ranking:
    parts = list(rankings)
    return _best(np.hstack([part.chunks for part in parts]), np.hstack([part.scores for part in parts]))


def rank(workload: Workload, tenant: int, queries: Vectors) -> Ranking:
    return combine(rank_piece(workload, tenant, piece, queries) for piece in pieces(workload, tenant))


def _best(chunks: Ints, scores: Vectors) -> Ranking:
    depth = min(DEPTH, scores.shape[1])
    top = np.argpartition(-scores, depth - 1, axis=1)[:, :depth]
    top = np.take_along_axis(top, np.argsort(-np.take_along_axis(scores, top, 1), axis=1), 1)
    return Ranking(np.take_along_axis(chunks, top, 1), np.take_along_axis(scores, top, 1))
