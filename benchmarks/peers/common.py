"""What every peer is given alike: the reference workload, its tombstones, and one way of tuning to the recall floor."""

import contextlib
import itertools
import json
import os
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path

import click
import numpy as np

from efface.bench import exact
from efface.bench.people import Roster, people_starts
from efface.bench.workload import CHUNKS_PER_RECORD, Stream, Workload

K = 10
RECALL_FLOOR = 0.95
TOMBSTONED_SHARE = 0.01
TUNING_QUERIES = 300

Search = Callable[[int, np.ndarray], list[int]]  # (tenant, vector) -> chunk numbers


def options(command):
    for option in (
        click.option("--dim", default=64, show_default=True),
        click.option("--chunks", type=int, help="Default: 4 million, or 2 million above 64 dimensions."),
        click.option("--seconds", default=10.0, show_default=True, help="Length of each timed run."),
        click.option("--runs", default=3, show_default=True),
        click.option("--cores", default=4, show_default=True, help="Cores that the peer may use."),
    ):
        command = option(command)
    return command


keeps_data = click.option("--data", type=Path, help="Keep what is built and tuned here, and use it again.")


class Corpus:
    def __init__(self, dim: int, chunks: int | None) -> None:
        self.workload = Workload(chunks or (4_000_000 if dim <= 64 else 2_000_000), dim=dim)
        self.owners = np.concatenate([Roster(self.workload, t).owners for t in range(self.workload.tenants)])
        people = int(people_starts(self.workload)[-1])
        self.tombstones = self.workload.random(Stream.VICTIMS).permutation(people)[: int(people * TOMBSTONED_SHARE)]
        self.dead = np.isin(self.owners, self.tombstones)

    @cached_property
    def dead_chunks(self) -> set[int]:
        return set(np.flatnonzero(np.repeat(self.dead, CHUNKS_PER_RECORD)).tolist())

    def rows(self, tenant: int) -> int:
        return int(self.workload.sizes[tenant]) * CHUNKS_PER_RECORD

    def bands(self) -> list["Band"]:
        edges = sorted({0, 1, 3, 8, self.workload.large_tenants, 60, 150, 400, self.workload.tenants})
        return [Band(self, range(first, end)) for first, end in itertools.pairwise(edges)]

    def queries(self, seed: int) -> Iterator[tuple[int, np.ndarray, bytes]]:
        """An endless stream of (tenant, vector, words), drawn as `efface bench` draws them."""
        w, rng, count = self.workload, self.workload.random(Stream.QUERIES, seed), 1000
        while True:
            texts = map(bytes, w.query_texts(rng, count))
            yield from zip(w.query_tenants(rng, count).tolist(), w.query_vectors(rng, count), texts, strict=True)


@dataclass
class Band:
    """Tenants of like size, which share an index design and a search effort."""

    corpus: Corpus
    tenants: range
    effort: int = 1
    _recalls: dict[int, float] = field(default_factory=dict)

    @property
    def large(self) -> bool:
        return self.tenants.start < self.corpus.workload.large_tenants

    @property
    def weight(self) -> int:
        return int(self.corpus.workload.sizes[self.tenants].sum())

    def typical(self) -> "Band":
        """The middle tenant alone, on which designs are cheap to try."""
        middle = self.tenants[len(self.tenants) // 2]
        return Band(self.corpus, range(middle, middle + 1))

    @cached_property
    def cases(self) -> list[tuple[int, np.ndarray, set[int]]]:
        """Queries, each with the exact best chunks that have no tombstone."""
        w = self.corpus.workload
        rng = w.random(Stream.SAMPLES, self.tenants.start, self.tenants.stop)
        asked = w.tenant_of(
            rng.integers(w.starts[self.tenants.start], w.starts[self.tenants.stop], size=TUNING_QUERIES)
        )
        cases = []
        for tenant, count in zip(*np.unique(asked, return_counts=True), strict=True):
            vectors = w.query_vectors(rng, count)
            for vector, best in zip(vectors, exact.rank(w, tenant, vectors).chunks, strict=True):
                alive = best[~self.corpus.dead[best // CHUNKS_PER_RECORD]]
                cases.append((int(tenant), vector, set(alive[:K].tolist())))
        return cases

    def forget(self) -> None:
        """The index has changed, so recall must be measured again."""
        self._recalls.clear()

    def recall(self, searcher: "Searcher", effort: int) -> float:
        if effort not in self._recalls:
            search, found = searcher(self, effort), 0
            for tenant, vector, truth in self.cases:
                hits = np.array(search(tenant, vector), np.int64)
                if len(hits) > K or self.corpus.dead[hits // CHUNKS_PER_RECORD].any():
                    raise RuntimeError("the peer returned too many chunks, or an erased one")
                found += len(truth.intersection(hits.tolist()))
            self._recalls[effort] = found / sum(len(truth) for _, _, truth in self.cases)
        return self._recalls[effort]

    def least_effort(self, searcher: "Searcher", floor: float, most: int = 1000) -> int:
        low, high = 0, 1
        while high < most and self.recall(searcher, high) < floor:
            low, high = high, min(2 * high, most)
        while high - low > 1:
            middle = (low + high) // 2
            low, high = (middle, high) if self.recall(searcher, middle) < floor else (low, middle)
        return high


Searcher = Callable[[Band, int], Search]


def tune(bands: list[Band], searcher: Searcher) -> dict[str, float]:
    """Set each band's effort so that large and small tenants each only just reach the floor. Returns both recalls."""
    recalls = {}
    for name, large in (("large", True), ("small", False)):
        group = [band for band in bands if band.large == large]
        # A band that overshoots (an exact scan does) lets the others aim lower.
        for aim in np.arange(RECALL_FLOOR - 0.04, 1, 0.0025):
            for band in group:
                band.effort = band.least_effort(searcher, aim)
            reached = [band.recall(searcher, band.effort) for band in group]
            recalls[name] = round(float(np.average(reached, weights=[band.weight for band in group])), 4)
            if recalls[name] >= RECALL_FLOOR:
                break
        else:
            raise RuntimeError(f"no effort reaches the recall floor for {name} tenants")
    return recalls


def searches_per_cpu_s(bands: list[Band], searcher: Searcher, seconds: float, seed: int) -> int:
    search_of = [search for band in bands for search in [searcher(band, band.effort)] * len(band.tenants)]
    queries, count, cpu_s = bands[0].corpus.queries(seed), 0, 0.0
    while cpu_s < seconds:
        batch = [next(queries) for _ in range(1000)]
        began = time.process_time()
        for tenant, vector, _ in batch:
            search_of[tenant](tenant, vector)
        count, cpu_s = count + len(batch), cpu_s + time.process_time() - began
    return round(count / cpu_s)


@contextlib.contextmanager
def data_folder(kept: Path | None, name: str) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="efface-peer-") as scratch:
        (folder := Path(kept or scratch, name)).mkdir(parents=True, exist_ok=True)
        yield folder


def measure_in_process(bands: list[Band], searcher: Searcher, folder: Path, seconds: float, runs: int) -> dict:
    """Tunes a library once for its folder, and times it on one core."""
    os.sched_setaffinity(0, split_cores(1)[0])  # An engine's threads hand work over fastest there.
    if not (tuned := folder / "tuned.json").exists():
        tuned.write_text(json.dumps({"recall": tune(bands, searcher), "efforts": [band.effort for band in bands]}))
    result = json.loads(tuned.read_text())
    for band, effort in zip(bands, result["efforts"], strict=True):
        band.effort = effort
    searches_per_cpu_s(bands, searcher, seconds, seed=0)  # Warms the caches.
    measured = [searches_per_cpu_s(bands, searcher, seconds, seed) for seed in range(1, runs + 1)]
    return result | {"vector": {"per_cpu_s": statistics.median(measured), "runs": measured}}


def split_cores(count: int) -> tuple[list[int], list[int]]:
    """(The peer's cores, the clients' cores)."""
    cores = sorted(os.sched_getaffinity(0))
    return cores[-count:], cores[:-count] or cores
