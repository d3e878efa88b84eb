"""Who owns each record of a workload, and which summaries cover it. Worked out a tenant at a time."""

from dataclasses import dataclass
from functools import cache, cached_property

import numpy as np

from efface.bench.workload import Ints, Stream, Workload, scatter

RECORDS_PER_SUMMARY = 200
SUMMARIES_PER_OVERVIEW = 20  # An overview is a summary of summaries.
WIDE_PERSON = 0  # Of tenant 0.
WIDE_SUMMARIES = 500


@dataclass(frozen=True)
class Roster:
    """One tenant. People are numbered across all tenants, as records are, and each owns at least one record."""

    workload: Workload
    tenant: int

    @property
    def first_record(self) -> int:
        return int(self.workload.starts[self.tenant])

    @cached_property
    def owners(self) -> Ints:
        """The owner of each record, in order. Shares are log-normal."""
        rng = self.workload.random(Stream.OWNERS, self.tenant)
        first, end = people_starts(self.workload)[self.tenant : self.tenant + 2]
        owners = np.full(self.workload.sizes[self.tenant], WIDE_PERSON)
        others = np.ones(len(owners), bool)
        if self.tenant == 0 and end - first > 1:
            others[self._wide_records()] = False
            first += 1
        weights = rng.lognormal(size=end - first)
        counts = 1 + rng.multinomial(others.sum() - len(weights), weights / weights.sum())
        owners[others] = rng.permutation(np.repeat(np.arange(first, end), counts))
        return owners

    def owners_of(self, numbers: Ints) -> Ints:
        return self.owners[numbers - self.first_record]

    @cached_property
    def summaries(self) -> list[Ints]:
        """The records of each summary: runs of consecutive records, then of shuffled ones."""
        rng = self.workload.random(Stream.SUMMARIES, self.tenant)
        numbers = self.first_record + np.arange(self.workload.sizes[self.tenant])
        orders = (rng.permutation(numbers) if turn else numbers for turn in range(self.workload.summaries_per_record))
        return [group for order in orders for group in np.array_split(order, self._summaries_per_turn)]

    @cached_property
    def overviews(self) -> list[range]:
        """The summaries of each overview."""
        indexes = range(self._summaries_per_turn * self.workload.summaries_per_record)
        return [indexes[first : first + SUMMARIES_PER_OVERVIEW] for first in indexes[::SUMMARIES_PER_OVERVIEW]]

    @property
    def _summaries_per_turn(self) -> int:
        return max(1, round(int(self.workload.sizes[self.tenant]) / RECORDS_PER_SUMMARY))

    def _wide_records(self) -> list[int]:
        """Places of records that share no summary and lie in `WIDE_SUMMARIES` in all, if the tenant has so many."""
        turns, size = self.workload.summaries_per_record, int(self.workload.sizes[self.tenant])
        if not turns:
            return [0]
        by_record = np.argsort(np.concatenate(self.summaries), kind="stable")
        summary_at = np.repeat(np.arange(len(self.summaries)), [len(group) for group in self.summaries])
        covering = summary_at[by_record].reshape(size, turns)
        places: list[int] = []
        covered: set[int] = set()
        for place in self.workload.random(Stream.OWNERS).permutation(size):
            if covered.isdisjoint(summaries := covering[place].tolist()):
                places.append(int(place))
                covered.update(summaries)
                if len(covered) >= WIDE_SUMMARIES:
                    break
        return places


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
        owners[theirs] = _kept_roster(workload, tenant).owners_of(numbers[theirs])
    return owners


_kept_roster = cache(Roster)


def subject_id(person: int) -> str:
    return f"p{person}"


def summary_id(index: int) -> str:
    return f"s{index}"


def overview_id(index: int) -> str:
    return f"o{index}"
