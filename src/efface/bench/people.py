"""Who owns each record of a workload, and which summaries cover it. Each can be worked out without the rest."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache, cached_property

import numpy as np
from numpy.typing import NDArray

from efface.bench.shuffle import Shuffle
from efface.bench.workload import Ints, Stream, Workload, scatter

RECORDS_PER_SUMMARY = 200
SUMMARIES_PER_OVERVIEW = 20  # An overview is a summary of summaries.
WIDE_PERSON = 0  # Of tenant 0.
WIDE_SUMMARIES = 500
WIDE_CANDIDATES = 50_000


class Summaries:
    """The records of each of a tenant's summaries: runs of consecutive records, then of shuffled ones."""

    def __init__(self, workload: Workload, tenant: int) -> None:
        self._first, self._size = int(workload.starts[tenant]), int(workload.sizes[tenant])
        self._turns, self._per_turn = workload.summaries_per_record, int(_summaries_per_turn(workload)[tenant])
        rng = workload.random(Stream.SUMMARIES, tenant)
        self._shuffles = [Shuffle(self._size, rng) for _ in range(self._turns - 1)]

    def __len__(self) -> int:
        return self._turns * self._per_turn

    def __getitem__(self, index: int) -> Ints:
        turn, run = divmod(range(len(self))[index], self._per_turn)
        slots = np.arange(run * self._size // self._per_turn, (run + 1) * self._size // self._per_turn)
        return self._first + (self._shuffles[turn - 1].backward(slots) if turn else slots)

    def __iter__(self) -> Iterator[Ints]:
        return map(self.__getitem__, range(len(self)))

    def covering(self, numbers: Ints) -> Ints:
        """A row for each record, with the summaries that it is in."""
        offsets = numbers - self._first
        slots = np.column_stack([offsets, *(shuffle.forward(offsets) for shuffle in self._shuffles)])
        runs: Ints = ((slots + 1) * self._per_turn - 1) // self._size
        return runs + np.arange(self._turns) * self._per_turn


@dataclass(frozen=True)
class Roster:
    """One tenant. People are numbered across all tenants, as records are, and each owns at least one record.

    The records, less those of the wide person, are shuffled, and each other person owns a run of the result.
    """

    workload: Workload
    tenant: int

    @property
    def first_record(self) -> int:
        return int(self.workload.starts[self.tenant])

    @cached_property
    def owners(self) -> Ints:
        """The owner of each record, in order."""
        return self.owners_of(self.first_record + np.arange(self._size))

    def owners_of(self, numbers: Ints) -> Ints:
        offsets, owners = numbers - self.first_record, np.full(len(numbers), WIDE_PERSON)
        wide_before = np.searchsorted(self._wide, offsets)
        others = wide_before == np.searchsorted(self._wide, offsets, side="right")
        slots = self._shuffle.forward((offsets - wide_before)[others]).astype(np.uint32)
        owners[others] = self._people.start + np.searchsorted(self._run_starts, slots, side="right") - 1
        return owners

    def records_of(self, people: Ints) -> Ints:
        """All that these people own, sorted. The wide person must not be among them."""
        runs = (self._run_starts[index : index + 2].tolist() for index in people - self._people.start)
        offsets = self._shuffle.backward(np.hstack([np.arange(first, end) for first, end in runs]))
        offsets += np.searchsorted(self._wide - np.arange(len(self._wide)), offsets, side="right")
        return self.first_record + np.sort(offsets)

    @property
    def last_wide_record(self) -> int:
        """Of tenant 0."""
        return int(self._wide[-1]) if len(self._wide) else self._size - 1

    @cached_property
    def summaries(self) -> Summaries:
        return Summaries(self.workload, self.tenant)

    @cached_property
    def overviews(self) -> list[range]:
        """The summaries of each overview."""
        indexes = range(len(self.summaries))
        return [indexes[first : first + SUMMARIES_PER_OVERVIEW] for first in indexes[::SUMMARIES_PER_OVERVIEW]]

    @property
    def _size(self) -> int:
        return int(self.workload.sizes[self.tenant])

    @cached_property
    def _people(self) -> range:
        """All but the wide person, unless the tenant has nobody else."""
        first, end = people_starts(self.workload)[self.tenant : self.tenant + 2].tolist()
        return range(first + (self.tenant == 0 and end - first > 1), end)

    @cached_property
    def _shuffle(self) -> Shuffle:
        return Shuffle(self._size - len(self._wide), self.workload.random(Stream.OWNERS, self.tenant, 1))

    @cached_property
    def _run_starts(self) -> NDArray[np.uint32]:
        """The runs' lengths are log-normal."""
        rng = self.workload.random(Stream.OWNERS, self.tenant)
        weights = rng.lognormal(size=len(self._people))
        counts = 1 + rng.multinomial(self._size - len(self._wide) - len(weights), weights / weights.sum())
        return np.concatenate([[0], np.cumsum(counts)]).astype(np.uint32)

    @cached_property
    def _wide(self) -> Ints:
        """Sorted records that share no summary and lie in `WIDE_SUMMARIES` in all, if the tenant has so many."""
        if self.tenant or WIDE_PERSON in self._people:
            return np.empty(0, np.int64)
        if not self.summaries:
            return np.zeros(1, np.int64)
        candidates = self.workload.random(Stream.OWNERS, 0, 2).integers(self._size, size=WIDE_CANDIDATES)
        chosen: list[int] = []
        covered: set[int] = set()
        for record, row in zip(candidates.tolist(), self.summaries.covering(candidates), strict=True):
            if covered.isdisjoint(summaries := row.tolist()):
                chosen.append(record)
                covered.update(summaries)
                if len(covered) >= min(WIDE_SUMMARIES, len(self.summaries)):
                    break
        return np.sort(chosen)


@cache
def _summaries_per_turn(workload: Workload) -> Ints:
    counts: Ints = np.maximum(1, np.rint(workload.sizes / RECORDS_PER_SUMMARY)).astype(np.int64)
    counts[: workload.nightly_tenants] = 0
    return counts


def overview_counts(workload: Workload) -> Ints:
    """Of each tenant."""
    return -(-_summaries_per_turn(workload) * workload.summaries_per_record // SUMMARIES_PER_OVERVIEW)


@cache
def people_starts(workload: Workload) -> Ints:
    """The number of each tenant's first person, and last the count of all."""
    counts = np.maximum(1, np.rint(workload.sizes / workload.records_per_person)).astype(np.int64)
    return np.concatenate([[0], np.cumsum(counts)])


def owners_of(workload: Workload, numbers: Ints) -> Ints:
    """A new record belongs to any of its tenant's people, the erased too. Its number alone says to whom."""
    tenants, starts = workload.tenant_of(numbers), people_starts(workload)
    owners: Ints = starts[tenants] + scatter(numbers) % (starts[tenants + 1] - starts[tenants])
    loaded = numbers < workload.records
    for tenant in set(tenants[loaded].tolist()):
        theirs = loaded & (tenants == tenant)
        owners[theirs] = roster_of(workload, tenant).owners_of(numbers[theirs])
    return owners


roster_of = cache(Roster)


def subject_id(person: int) -> str:
    return f"p{person}"


def summary_id(index: int) -> str:
    return f"s{index}"


def overview_id(index: int) -> str:
    return f"o{index}"
