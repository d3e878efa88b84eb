"""Gathers the rows of each id, wherever they stand in the file, and puts them in the source's order."""

from collections import Counter
from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import Self

from efface.api.schemas import Record
from efface.base.time_units import may_differ_in_unit
from efface.importing.ahead import Parsed

_BITS_APART = 4  # the least between times in two units

History = list[Parsed]  # the rows of one id, oldest first; or one bad row


class BadRedaction(str):
    """What is wrong with a row that redacts, and which redaction that is."""

    id: str
    revision: int

    @classmethod
    def of(cls, name: str, revision: int, problem: str) -> Self:
        bad = cls(problem)
        bad.id, bad.revision = name, revision
        return bad


class Survey:
    """What a first reading of the file has found."""

    def __init__(self, rows: Iterable[Parsed]) -> None:
        self.counts = Counter[str]()  # of each id's good rows
        self.bad_redactions: dict[str, dict[int, int]] = {}  # by id and revision, the line
        self._sizes = set[int]()  # of the revisions, in bits
        for line, record in rows:
            if isinstance(record, BadRedaction):
                self.bad_redactions.setdefault(record.id, {})[record.revision] = line
            elif not isinstance(record, str):
                self.counts[record.id] += 1
                self._sizes.add((record.revision or 0).bit_length())

    def differ_in_unit(self, lower: int, higher: int) -> bool:
        """A counter, such as a position in a database's log, also has the sizes between the two in other rows."""
        if not may_differ_in_unit(lower, higher):
            return False
        sizes = sorted(size for size in self._sizes if lower.bit_length() <= size <= higher.bit_length())
        return any(larger - smaller >= _BITS_APART for smaller, larger in pairwise(sizes))


def histories(rows: Iterable[Parsed], survey: Survey) -> Iterator[History]:
    """A row is held back only until the last of its id."""
    held: dict[str, list[tuple[int, Record]]] = {}

    def release(name: str) -> History:
        return _in_order(held.pop(name), survey)

    for line, record in rows:
        if isinstance(record, str):
            yield [(line, record)]
            continue
        held.setdefault(record.id, []).append((line, record))
        if len(held[record.id]) >= survey.counts[record.id]:
            yield release(record.id)
    yield from map(release, list(held))  # the file has changed since


def waiting_for(line: int) -> str:
    """What is wrong with a row that follows a bad redaction. Once corrected, that could not be made after the row."""
    return f"it must wait for the redaction on line {line}; correct that row"


def _in_order(rows: list[tuple[int, Record]], survey: Survey) -> History:
    (first, own), *others = rows
    bad_redactions = survey.bad_redactions.get(own.id, {})
    twice = f"line {first} has the id {own.id!r} too; each row needs its own, or else a revision"
    if not (others or bad_redactions) or own.revision is None:
        return [rows[0], *((line, twice) for line, _ in others)]
    dated = sorted((record.revision, line) for line, record in rows if record.revision)
    if dated and survey.differ_in_unit(dated[0][0], dated[-1][0]):
        lines = f"lines {dated[0][1]} and {dated[-1][1]}"
        unlike = f"{lines} give the id {own.id!r} revisions in different units, so their order is unknown; use one unit"
        return [(line, unlike) for line, _ in rows]
    history, events = History(), dict[object, tuple[int, Record]]()
    for line, record in sorted(rows, key=lambda row: _place(row[1])):
        earlier, twin = events.setdefault((_place(record), record.register), (line, record))
        if record.revision is None:
            history.append((line, twice))
        elif (twin.chunks, twin.suggest, twin.meta) != (record.chunks, record.suggest, record.meta):
            history.append(
                (line, f"line {earlier} has the id {own.id!r} and the same revision, and says something else")
            )
        elif bad_redactions and not record.redact and _place(record) > (bad := min(bad_redactions), False, True):
            history.append((line, waiting_for(bad_redactions[bad])))
        else:
            history.append((line, record))
    return history


def _place(record: Record) -> tuple[int, ...]:
    """At one revision, events rank as they do in the cluster."""
    is_patch = record.patch and not record.upsert
    return -1 if record.revision is None else record.revision, record.deleted, record.redact, is_patch
