"""What targets reach in a slice, to be counted or listed. It is worked out on columns, and in strides."""

from collections.abc import AsyncIterator, Iterable, Sequence
from dataclasses import dataclass
from itertools import compress

import numpy as np
from numpy.typing import NDArray

from efface.base.items import Kind
from efface.engine.heads import Keys, Mask, Rows, distinct, keys_in, words_of
from efface.engine.table import Table
from efface.engine.view import View
from efface.shard import calls

TARGETS_A_SCAN = 256
ROWS_A_STRIDE = 1 << 15
ROWS_A_TARGET = 512  # a target costs as much, whatever it reaches
MANY_SUBJECTS = 32  # a record with more is named in a reply, and its subjects are sent once

Halves = NDArray[np.uint64]  # of keyed digests, which is enough to count them


def _halves(digests: Keys) -> Halves:
    return words_of(digests)[:, 0]


def _outside(values: Halves, ordered: Halves) -> Halves:
    return values[ordered.take(ordered.searchsorted(values), mode="clip") != values] if len(ordered) else values


def own_records(view: View, rows: Rows) -> Mask:
    """Which of the rows are living records that this shard answers for."""
    table, tenant = view.catalog.heads, view.context.state.tenants[view.tenant]
    slots = table.column("key", rows).view(">u2")[::8]
    owners = np.take(tenant.owners, np.searchsorted(tenant.starts, slots, "right") - 1)
    own: Mask = (table.column("kind", rows) == Kind.RECORD) & ~table.dead_at(rows) & (owners == view.shard)
    return own


@dataclass
class Part:
    """Some of what one target reaches."""

    target: int  # its place
    records: Rows  # good only until the next wait
    artifacts: list[bytes]


async def parts_reached(view: View, targets: Sequence[bytes]) -> AsyncIterator[Part]:
    """Of subjects', records' or artifacts' digests. An artifact may be in several parts of one target."""
    catalog, table, strides, done = view.catalog, view.catalog.heads, view.context.env.strides, 0
    for first in range(0, len(targets), TARGETS_A_SCAN):
        await strides.take()
        places, found = table.covering(b"".join(targets[first : first + TARGETS_A_SCAN]))
        keys = table.column("key", found).take(order := places.argsort(kind="stable"))  # a row may change hands
        edges = places.take(order).searchsorted(range(TARGETS_A_SCAN + 1)).tolist()
        for place in distinct(places).tolist():
            for start in range(edges[place], edges[place + 1], ROWS_A_STRIDE):
                if done >= ROWS_A_STRIDE:
                    await strides.take()
                    done = 0
                rows = table.find(keys[start : min(start + ROWS_A_STRIDE, edges[place + 1])])
                rows = rows[(rows != 0) & ~table.dead_at(rows)]
                if (target := targets[first + place]) in catalog.artifact_keys:
                    made = list(catalog.descendants(target)) if len(rows) else []
                else:
                    made = list(catalog.lineage.reached(table.numbers_at(rows)))
                done += ROWS_A_TARGET + len(rows) + len(made)
                dead = table.dead_at(table.find(keys_in(b"".join(made)))).tolist()
                living = [key for key, is_dead in zip(made, dead, strict=True) if not is_dead]
                yield Part(first + place, rows[own_records(view, rows)], living)


async def first_keys(view: View, target: bytes, after: bytes, limit: int) -> list[bytes]:
    """The lowest keys above `after` of all that the target reaches."""
    lowest = np.empty(0, "S16")  # which orders as bytes do, but shows none of a key's last zeros
    async for part in parts_reached(view, [target]):
        keys = np.append(view.catalog.heads.column("key", part.records), keys_in(b"".join(part.artifacts))).view("S16")
        if len(lowest) == limit:
            keys = keys[keys < lowest[-1]]
        ordered = np.sort(np.append(lowest, keys[keys > after] if after else keys))
        lowest = np.append(ordered[:1], ordered[1:][ordered[1:] != ordered[:-1]])[:limit]
    first: list[bytes] = keys_in(lowest.tobytes()).tolist()
    return first


class Tally:
    """Counts the parts, for each target and for all together."""

    def __init__(self, table: Table, targets: Sequence[bytes]) -> None:
        self._table, self._targets = table, np.sort(_halves(keys_in(b"".join(targets))))
        self.answer = calls.Previewed([calls.Reached() for _ in targets], calls.Reached())
        self._taken = np.zeros(1, bool)  # by row, with a last one that is never set
        self._artifacts: dict[int, set[bytes]] = {}  # of the target being counted
        self._all_artifacts: set[bytes] = set()
        self._crowds: dict[bytes, int] = {}  # the places in `answer.crowds` of records with many subjects

    def others_of(self, keys: list[bytes]) -> list[bytes]:
        """Those that no target reaches."""
        rows = self._table.find(keys_in(b"".join(keys)))
        return list(compress(keys, ~self._taken.take(rows, mode="clip")))

    def add(self, part: Part) -> None:
        reached, together, rows = self.answer.each[part.target], self.answer.together, part.records
        if (end := int(rows.max(initial=0)) + 2) > len(self._taken):
            self._taken = np.append(self._taken, np.zeros(end, bool))
        self._count(reached, rows)
        self._count(together, rows[~self._taken[rows]])
        self._taken[rows] = True
        self._artifacts = {part.target: self._artifacts.get(part.target, set()).union(part.artifacts)}
        self._all_artifacts.update(part.artifacts)
        reached.artifacts, together.artifacts = len(self._artifacts[part.target]), len(self._all_artifacts)

    def _count(self, reached: calls.Reached, rows: Rows) -> None:
        if not len(rows):
            return
        reached.records += len(rows)
        reached.chunks += int(self._table.column("chunks", rows).sum())
        is_crowd = self._table.subject_counts(rows) > MANY_SUBJECTS
        if others := self._others(rows[~is_crowd]):
            reached.subjects.append(others)
        for at, key in enumerate(self._table.keys_at(crowds := rows[is_crowd])):
            if key not in self._crowds:
                self._crowds[key] = len(self.answer.crowds)
                self.answer.crowds.append(self._others(crowds[at : at + 1]))
            reached.crowds.append(self._crowds[key])

    def _others(self, rows: Rows) -> bytes:
        return _outside(distinct(_halves(self._table.subjects_at(rows))), self._targets).tobytes()


class OtherSubjects:
    """Counts the distinct ones of a target over the answers of all shards."""

    def __init__(self, answers: Sequence[calls.Previewed]) -> None:
        self._answers = answers
        self._crowds: list[list[int]] | None = None
        self._in_crowds: Halves = np.empty(0, np.uint64)  # of the last target, which the next is likely to share
        self.were_many = False  # in the last count

    def count(self, parts: Sequence[calls.Reached]) -> int:
        self.were_many = False
        if not any(part.subjects or part.crowds for part in parts):
            return 0
        if (crowds := [part.crowds for part in parts]) != self._crowds and any(crowds):
            packed = (answer.crowds[at] for answer, some in zip(self._answers, crowds, strict=True) for at in some)
            self._crowds, self._in_crowds = crowds, self._distinct(packed)
        own = self._distinct(one for part in parts for one in part.subjects)
        return len(self._in_crowds) + len(_outside(own, self._in_crowds)) if any(crowds) else len(own)

    def _distinct(self, packed: Iterable[bytes]) -> Halves:
        halves = np.frombuffer(b"".join(packed), np.uint64)
        self.were_many |= len(halves) > ROWS_A_STRIDE // 8
        return distinct(halves)
