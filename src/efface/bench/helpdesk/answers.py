"""Judges sampled replies against an exact scan of what their tenant held at the time.

The truth is taken over the editions that were certain to be there for the whole search. One that was being written,
replaced or erased just then may be a hit, if it scores as well. A hit of any other edition is wrong.
"""

import asyncio
from collections import defaultdict
from dataclasses import dataclass
from typing import cast

import msgspec
import numpy as np

from efface.api.schemas import Hit, Hits
from efface.bench.crew import Crew
from efface.bench.helpdesk.questions import Question
from efface.bench.helpdesk.scan import Mask, Scan, Scores, best, fused
from efface.bench.helpdesk.tickets import HelpDesk, find_headings
from efface.bench.history import History, Write
from efface.bench.people import owners_of
from efface.bench.plan import CANDIDATES, LEAVING_TENANT
from efface.bench.results import Evidence, Fault
from efface.bench.victims import Victims
from efface.bench.workload import CHUNKS_PER_RECORD, Ints

SHOWN_WITHIN_S = 1.0  # An edition counts as missed, or as out of date, this long after a write's acknowledgement.
COSINE_TOLERANCE = 1e-6  # The rounding of 32-bit floats.
BM25_TOLERANCE = 0.01  # Of the score. An index may round lengths and weights.
TENANTS_PER_JOB = 20


@dataclass(frozen=True)
class Answered:
    question: Question
    sent_s: float
    replied_s: float
    reply: bytes


async def measure(crew: Crew, victims: Victims, samples: list[Answered], history: History) -> Evidence:
    answered: defaultdict[int, list[Answered]] = defaultdict(list)
    for sample in samples:
        if not (victims.tenant_leaves and sample.question.tenant == LEAVING_TENANT):
            answered[sample.question.tenant].append(sample)
    tenants, histories = sorted(answered), history.by_tenant(victims.workload)
    jobs = -(-len(tenants) // TENANTS_PER_JOB)
    shares = ([(each, answered[each], histories[each]) for each in tenants[first::jobs]] for first in range(jobs))
    return Evidence().absorb(*await asyncio.gather(*(crew.do(_judge, victims.workload, share) for share in shares)))


def _judge(workload: HelpDesk, tenants: list[tuple[int, list[Answered], History]]) -> Evidence:
    evidence = Evidence()
    for tenant, samples, history in tenants:
        truth = Truth(workload, tenant, history)
        for sample in samples:
            truth.judge(sample, evidence)
    return evidence


class Truth:
    """Every edition of one tenant's chunks, with the times between which it came and went."""

    def __init__(self, workload: HelpDesk, tenant: int, history: History) -> None:
        self._workload, self._size = workload, "large" if tenant < workload.large_tenants else "small"
        writes = sorted(history.writes, key=lambda write: write.version)
        self.scan = Scan([*workload.blocks(tenant), *(workload.written(write.call) for write in writes)])
        numbers, loaded = self.scan.numbers[::CHUNKS_PER_RECORD], int(workload.sizes[tenant])
        editions = np.array([0] * loaded + [write.call + 1 for write in writes], np.int64)
        self._places = {pair: place for place, pair in enumerate(zip(numbers.tolist(), editions.tolist(), strict=True))}
        self.editions = np.repeat(editions, CHUNKS_PER_RECORD)
        came = np.array([(-np.inf, -np.inf)] * loaded + [(write.sent_s, write.acknowledged_s) for write in writes])
        owners = owners_of(workload, numbers).tolist()
        went = np.array([history.erasures.get(owner, (np.inf, np.inf)) for owner in owners])
        _note_replacements(numbers, loaded, writes, went)
        self._came, self._went = (np.repeat(times.T, CHUNKS_PER_RECORD, axis=1) for times in (came, went))

    def judge(self, sample: Answered, evidence: Evidence) -> None:
        question, hits = sample.question, msgspec.json.decode(sample.reply, type=Hits).hits
        rows = np.array([self._row(hit, question) for hit in hits], np.int64)
        if len(hits) > question.k or len(set(rows.tolist())) < len(rows) or (rows < 0).any():
            evidence.fault(Fault.WRONG_HIT)
            return
        (write_sent, written), (end_sent, ended) = self._came, self._went
        kept = question.keeps(self._workload, self.scan.numbers, self.editions)
        certain = kept & (written + SHOWN_WITHIN_S < sample.sent_s) & (sample.replied_s < end_sent)
        possible = kept & (write_sent < sample.replied_s) & (sample.sent_s < ended + SHOWN_WITHIN_S)
        living = (written < sample.sent_s) & (sample.sent_s < ended)
        are_right, wanted = self._compare(question, rows, certain, living)
        found = min(wanted, int(np.count_nonzero(are_right & possible[rows])))
        for kind in question.mode, *["filtered"] * bool(question.field):
            evidence.count(f"{kind} {self._size} found", found)
            evidence.count(f"{kind} {self._size} wanted", wanted)

    def _row(self, hit: Hit, question: Question) -> int:
        """-1 unless the hit is a chunk as it was written, with its own `meta` if that was asked for."""
        numbers, editions = find_headings(hit.text.encode())
        place = self._places.get((int(numbers[0]), int(editions[0]))) if len(numbers) else None
        if place is None or hit.chunk not in range(CHUNKS_PER_RECORD):
            return -1
        row = place * CHUNKS_PER_RECORD + cast(int, hit.chunk)
        meta = self._workload.metas(numbers, editions)[0] if question.with_meta else None
        is_whole = hit.text == self.scan.texts[row].tobytes().decode().rstrip() and hit.meta == meta
        return row if is_whole and hit.text.startswith(f"{hit.record} ") else -1

    def _compare(self, question: Question, rows: Ints, certain: Mask, living: Mask) -> tuple[Mask, int]:
        """Which hits score well enough, and how many hits there should be."""
        rankings: list[tuple[Scores, Scores]] = []  # Each row's exact score, and the most that each hit counts as.
        if question.vector is not None:
            rankings.append((scores := self.scan.cosines(question.vector), scores[rows] + COSINE_TOLERANCE))
        if question.text is not None:
            rankings.append((scores := self.scan.bm25(question.text, living), scores[rows] * (1 + BM25_TOLERANCE)))
        scores, at_most = _fuse(rankings, certain) if question.mode == "hybrid" else rankings[0]
        top = scores[best(scores, certain, question.k)]
        if not len(top):
            return np.zeros(len(rows), bool), 0
        # A keyword search is exact, so each hit must be as good as the truth's at its rank. The others need only be in.
        ranks = np.arange(len(rows)) if question.mode == "keyword" else np.full(len(rows), question.k)
        return at_most >= top[np.minimum(ranks, len(top) - 1)], len(top)


def _fuse(rankings: list[tuple[Scores, Scores]], certain: Mask) -> tuple[Scores, Scores]:
    """Reciprocal rank fusion. A hit gets the best rank among the rows that it ties with."""
    exact, at_most = np.zeros(len(certain)), np.zeros(len(rankings[0][1]))
    for scores, of_hits in rankings:
        top = best(scores, certain, CANDIDATES)
        exact[top] += fused(np.arange(len(top)), CANDIDATES)
        ranks = np.where(of_hits > -np.inf, np.count_nonzero(scores[top] > of_hits[:, None], axis=1), CANDIDATES)
        at_most += fused(ranks, CANDIDATES)
    return np.where(exact > 0, exact, -np.inf), at_most


def _note_replacements(numbers: Ints, loaded: int, writes: list[Write], went: Scores) -> None:
    """An edition begins to go when any later one is sent, and has gone when any later one is acknowledged."""
    replaced: dict[int, Scores] = {}
    for place in reversed(range(len(numbers))):
        if (number := int(numbers[place])) in replaced:
            went[place] = np.minimum(went[place], replaced[number])
        if place >= loaded:
            write = writes[place - loaded]
            replaced[number] = np.minimum(replaced.get(number, np.inf), (write.sent_s, write.acknowledged_s))
