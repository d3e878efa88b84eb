"""Exact search over every edition of a tenant's chunks: cosines, BM25 and their fusion, by the book."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from efface.bench.helpdesk.tickets import HEADING_BYTES
from efface.bench.workload import CHUNKS_PER_RECORD, WORD_BYTES, Ints, Letters, Records

Scores = NDArray[np.float64]
Mask = NDArray[np.bool_]

K1, B = 1.2, 0.75
FUSION_OFFSET = 60
HEADING_WORDS = 2
_BLANK = 0


class Scan:
    """Has a row for each chunk of each of the records that it is given, in order."""

    def __init__(self, batches: Sequence[Records]) -> None:
        self.vectors = np.vstack([batch.vectors for batch in batches])
        self.texts = np.vstack([batch.texts for batch in batches])
        self.numbers = np.repeat(np.hstack([batch.numbers for batch in batches]), CHUNKS_PER_RECORD)
        words, rows = _words(self.texts[:, HEADING_BYTES:]), len(self.texts)
        self._lengths = HEADING_WORDS + np.count_nonzero(words != _BLANK, axis=1)
        postings, self._counts = np.unique(words * rows + np.arange(rows)[:, None], return_counts=True)
        self._words, self._rows = np.divmod(postings, rows)

    def cosines(self, vector: NDArray[np.float32]) -> Scores:
        return (self.vectors @ vector).astype(np.float64)

    def bm25(self, text: str, living: Mask) -> Scores:
        """Under the statistics of the living rows. A row that holds none of the words gets minus infinity."""
        scores, total = np.zeros(len(living)), int(living.sum())
        damping = K1 * (1 - B + B * self._lengths / (self._lengths[living].mean() if total else 1))
        for word in np.unique(_words(np.frombuffer(f" {text}".encode(), np.uint8)[None])):
            found = slice(*np.searchsorted(self._words, [word, word + 1]))
            rows, counts = self._rows[found], self._counts[found]
            holders = np.count_nonzero(living[rows])
            weight = (K1 + 1) * np.log1p((total - holders + 0.5) / (holders + 0.5))
            scores[rows] += weight * counts / (counts + damping[rows])
        return np.where(scores > 0, scores, -np.inf)


def best(scores: Scores, among: Mask, count: int) -> Ints:
    """The rows with the highest scores, best first."""
    rows = np.flatnonzero(among & (scores > -np.inf))
    if len(rows) > count:
        rows = rows[np.argpartition(-scores[rows], count)[:count]]
    return rows[np.argsort(-scores[rows], kind="stable")]


def fused(ranks: Ints, candidates: int) -> Scores:
    """What each of these ranks, counted from 0, adds to a fused score."""
    return np.where(ranks < candidates, 1 / (FUSION_OFFSET + 1 + ranks), 0.0)


def _words(letters: Letters) -> Ints:
    """A number for each word of each row: its letters, five bits each. A space has five zero bits."""
    bits = letters.reshape(len(letters), -1, WORD_BYTES) & 31
    words = np.zeros(bits.shape[:2], np.int64)
    for place in range(WORD_BYTES):
        words = words << 5 | bits[:, :, place]
    return words
