"""Who is erased in a burst, and the watch that looks for their records in every reply.

The watch needs no word from the process that erases. It notes when each victim was last shown, by the time at which
the request was sent; the judge later compares that with the time at which the erasure was acknowledged.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from efface.bench.people import WIDE_PERSON, Roster, owners_of, people_starts
from efface.bench.plan import LEAVING_TENANT, Plan
from efface.bench.results import WHOLE_TENANT, Evidence, Fault
from efface.bench.workload import ID_DIGITS, MARK, Ints, Stream, Workload

NOBODY = -2
REPLIES_PER_SCAN = 100

_DIGIT_VALUES = np.full(256, 0xFF, np.uint8)
_DIGIT_VALUES[list(b"0123456789abcdef")] = np.arange(16)
_NOT_DIGITS = np.uint64(0xF0F0F0F0F0F0F0F0)


@dataclass(frozen=True)
class Victims:
    workload: Workload
    people: Ints  # In order of erasure, over all rounds so far.
    earlier: int  # So many of them were erased in earlier rounds.
    tenant_leaves: bool
    records: Ints  # All that they owned at loading, sorted.
    record_owners: Ints
    sorted_people: Ints
    tenant_has_left: bool = False  # In an earlier round. Then `tenant_leaves` is true too.

    @classmethod
    def choose(cls, plan: Plan) -> "Victims":
        workload, count = plan.workload, plan.erasures * (plan.round + 1)
        starts = people_starts(workload)
        if count > starts[-1] // 2:
            raise ValueError(f"{count} erasures, over all rounds, would take more than half of {starts[-1]} people")
        shuffled = _in_order_of_erasure(workload, starts)
        people = shuffled[shuffled != WIDE_PERSON][:count].copy()
        records, owners = [], []
        for tenant, theirs in by_tenant(workload, people).items():
            roster = Roster(workload, tenant)
            records.append(roster.records_of(theirs))
            owners.append(roster.owners_of(records[-1]))
        tables = np.hstack(records), np.hstack(owners), np.sort(people)
        leaves = plan.tenant_leaves or plan.tenant_has_left
        return cls(workload, people, count - plan.erasures, leaves, *tables, plan.tenant_has_left)

    def owners_of(self, numbers: Ints) -> Ints:
        """For each record, its owner if that is a victim, or else NOBODY."""
        places = np.searchsorted(self.records, numbers).clip(max=len(self.records) - 1)
        owners = np.where(self.records[places] == numbers, self.record_owners[places], NOBODY)
        new = numbers >= self.workload.records
        people = owners_of(self.workload, numbers[new])
        found = self.sorted_people.take(np.searchsorted(self.sorted_people, people), mode="clip")
        owners[new] = np.where(found == people, people, NOBODY)
        return owners

    def doomed(self, numbers: Ints) -> NDArray[np.bool_]:
        """Which of these records the burst erases."""
        leaving = self.tenant_leaves & (self.workload.tenant_of(numbers) == LEAVING_TENANT)
        doomed: NDArray[np.bool_] = leaving | (self.owners_of(numbers) != NOBODY)
        return doomed


def by_tenant(workload: Workload, people: Ints) -> dict[int, Ints]:
    tenants = np.searchsorted(people_starts(workload), people, side="right") - 1
    return {tenant: people[tenants == tenant] for tenant in np.unique(tenants).tolist()}


def _in_order_of_erasure(workload: Workload, starts: Ints) -> Ints:
    """If erasures are spread thinly, a tenant's share of them goes by the square root of its size."""
    rng, counts = workload.random(Stream.VICTIMS), np.diff(starts)
    if workload.erases_thinly:
        return np.argsort(rng.exponential(np.repeat(np.sqrt(counts), counts)))
    return rng.permutation(int(starts[-1]))


class Watch:
    """Scans replies many at a time. `finish` adds what it saw to the evidence."""

    def __init__(self, victims: Victims, evidence: Evidence) -> None:
        self._victims, self._evidence = victims, evidence
        self._replies: list[tuple[bytes, int, float]] = []
        self._last_shown_s = np.full(len(victims.sorted_people), -np.inf)

    def see(self, reply: bytes, tenant: int, sent_s: float) -> None:
        self._replies.append((reply, tenant, sent_s))
        if len(self._replies) >= REPLIES_PER_SCAN:
            self._scan()

    def finish(self) -> None:
        self._scan()
        earlier = set(self._victims.people[: self._victims.earlier].tolist())
        for place in np.flatnonzero(np.isfinite(self._last_shown_s)):
            if (person := int(self._victims.sorted_people[place])) in earlier:
                self._evidence.fault(Fault.LEAK)
            else:
                self._evidence.sight(person, float(self._last_shown_s[place]))

    def _scan(self) -> None:
        if not self._replies:
            return
        replies, asked, sent = zip(*self._replies, strict=True)
        self._replies.clear()
        offsets, numbers = find_records(b" ".join(replies))
        source = np.searchsorted(np.cumsum([len(reply) + 1 for reply in replies]), offsets, side="right")
        sent_s, tenants = np.array(sent)[source], self._victims.workload.tenant_of(numbers)
        self._evidence.count("replies scanned", len(replies))
        self._evidence.fault(Fault.FOREIGN, int(np.count_nonzero(tenants != np.array(asked)[source])))
        owners = self._victims.owners_of(numbers)
        shown = owners != NOBODY
        np.maximum.at(self._last_shown_s, np.searchsorted(self._victims.sorted_people, owners[shown]), sent_s[shown])
        if self._victims.tenant_leaves and (left := tenants == LEAVING_TENANT).any():
            self._evidence.sight(WHOLE_TENANT, float(sent_s[left].max()))
            self._evidence.fault(Fault.LEAK, self._victims.tenant_has_left)


def find_records(text: bytes) -> tuple[Ints, Ints]:
    """The offset and the number of each record id in a text."""
    offsets = np.flatnonzero(np.frombuffer(text, np.uint8)[:-ID_DIGITS] == MARK[0])
    # An id's eight digits are fetched, and checked, as one 64-bit word.
    words = np.ndarray(max(0, len(text) - ID_DIGITS + 1), np.uint64, text, strides=(1,))
    digits = _DIGIT_VALUES.take(words[offsets + 1].view(np.uint8))
    whole = digits.view(np.uint64) & _NOT_DIGITS == 0
    numbers = (digits[0::2] << 4 | digits[1::2]).view(">u4")
    return offsets[whole], numbers[whole].astype(np.int64)
