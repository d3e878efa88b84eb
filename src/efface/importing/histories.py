"""Gathers the rows of each id, wherever they stand in the file, and puts them in the source's order."""

from collections import Counter
from collections.abc import Iterable, Iterator

from efface.api.schemas import Record
from efface.importing.ahead import Parsed

History = list[Parsed]  # the rows of one id, oldest first; or one bad row


def count_rows(rows: Iterable[Parsed]) -> Counter[str]:
    return Counter(record.id for _, record in rows if not isinstance(record, str))


def histories(rows: Iterable[Parsed], counts: Counter[str]) -> Iterator[History]:
    """`counts` is from an earlier reading of the file, so that a row is held back only until the last of its id."""
    held: dict[str, list[tuple[int, Record]]] = {}
    for line, record in rows:
        if isinstance(record, str):
            yield [(line, record)]
            continue
        held.setdefault(record.id, []).append((line, record))
        if len(held[record.id]) >= counts[record.id]:
            yield _in_order(held.pop(record.id))
    yield from map(_in_order, held.values())  # the file has changed since


def _in_order(rows: list[tuple[int, Record]]) -> History:
    (first, own), *others = rows
    twice = f"line {first} has the id {own.id!r} too; each row needs its own, or else a revision"
    if not others or own.revision is None:
        return [rows[0], *((line, twice) for line, _ in others)]
    history, events = History(), dict[object, tuple[int, Record]]()
    for line, record in sorted(rows, key=lambda row: _place(row[1])):
        earlier, twin = events.setdefault((_place(record), record.register), (line, record))
        if record.revision is None:
            history.append((line, twice))
        elif (twin.chunks, twin.suggest, twin.meta) != (record.chunks, record.suggest, record.meta):
            history.append(
                (line, f"line {earlier} has the id {own.id!r} and the same revision, and says something else")
            )
        else:
            history.append((line, record))
    return history


def _place(record: Record) -> tuple[int, ...]:
    """At one revision, events rank as they do in the cluster."""
    return -1 if record.revision is None else record.revision, record.deleted, record.redact, record.patch
