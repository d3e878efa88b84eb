"""Brings some rows of one tenant in line with the cluster: each ends up with allowed keys, deleted, or reported.

    judge the row -> store its keys, or delete it -> ask the gate

The gate comes last, since an erasure may have come before the row had its key.
"""

from collections import deque
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from efface.client import AsyncClient
from efface.outside.judging import Judge, Judged
from efface.outside.rows import Row
from efface.outside.store import UNREAD, RowError, Store

ROUNDS = 8  # for a row that keeps changing
HALVINGS = 200  # of one page, after which the store evidently objects to most of it
_CASCADES = (
    "its deletion would cascade to a row that a legal hold keeps, or may keep since it has no valid keys or this role"
    " cannot read it; detach that row, run its purger, grant SELECT on its table, drop the trigger efface_refuse_erased"
    " if that table's custodian is retired, or release the hold"
)


class Sweeper:
    """It counts what it does. `faults` and `hidden` are as in `Judged`."""

    def __init__(self, client: AsyncClient, store: Store, tenant: str, is_erased: bool = False) -> None:
        self._judge, self._store, self.tenant, self._is_erased = Judge(client, tenant), store, tenant, is_erased
        self.labelled = self.deleted = 0
        self.doomed: list[Row] = []
        self.faults: dict[str, str] = {}
        self.hidden: dict[str, str] = {}

    async def sweep(self, rows: list[Row]) -> None:
        for rounds_left in reversed(range(ROUNDS)):
            judged = Judged(doomed=rows) if self._is_erased else await self._judge.judge(rows)
            await self._spare_held(judged)
            self.faults |= judged.faults
            self.hidden |= judged.hidden
            undeleted = self._delete(judged, is_last=not rounds_left)
            labelled, changed = self._label(judged.relabelled)
            unsettled = changed + await self._judge.refused(judged.unchanged + labelled)
            if not (rows := undeleted + unsettled):
                return
        self.faults |= {row.id: f"it is still there after {ROUNDS} deletions" for row in undeleted}
        self.hidden |= {row.id: f"it has no valid keys after {ROUNDS} tries" for row in unsettled}

    async def _spare_held(self, judged: Judged) -> None:
        """The rows whose deletion would cascade to one that a legal hold keeps."""
        rows = judged.doomed + judged.withdrawn
        if self._is_erased or not rows or not (cascaded := self._store.cascaded_keys(rows)):
            return
        held = await self._judge.held(key for keys in cascaded.values() for key in keys)
        spared = {id_ for id_, keys in cascaded.items() if not held.isdisjoint(keys)}
        judged.faults |= {row.id: _CASCADES for row in judged.doomed if row.id in spared}
        judged.hidden |= {row.id: _CASCADES for row in judged.withdrawn if row.id in spared}
        judged.doomed, judged.withdrawn = (
            [row for row in some if row.id not in spared] for some in (judged.doomed, judged.withdrawn)
        )

    def _delete(self, judged: Judged, is_last: bool) -> list[Row]:
        """Returns the rows that are still there, as they are now.

        A doomed row goes in any version, and a withdrawn one only in a version that was read before its verdict.
        The last try takes any version: such a row is only busy, since a publication would have changed its keys.
        """
        self.doomed += judged.doomed
        rows = [replace(row, version=None) for row in judged.doomed]
        rows += [replace(row, version=None) if is_last else row for row in judged.withdrawn]
        count, taken = _in_halves(self._store.delete, [row for row in rows if row.version != UNREAD], self.faults)
        self.deleted += count
        taken += [row for row in rows if row.version == UNREAD]
        return self._store.reread(taken) if taken else []

    def _label(self, rows: list[Row]) -> tuple[list[Row], list[Row]]:
        """Returns those that surely have their keys, and the others as they are now."""
        count, taken = _in_halves(self._store.label, rows, self.hidden)
        self.labelled += count
        return (taken, []) if count == len(taken) else ([], self._store.reread(taken))


def _in_halves(
    change: Callable[[Sequence[Row]], int], rows: list[Row], objections: dict[str, str]
) -> tuple[int, list[Row]]:
    """Returns how many rows have changed, and those to which the store has not objected."""
    count, taken, parts, halvings = 0, list[Row](), deque([rows] if rows else []), 0
    while parts:
        try:
            count += change(part := parts.popleft())
            taken += part
        except RowError as objection:
            if (half := len(part) // 2) and (halvings := halvings + 1) <= HALVINGS:
                parts += part[:half], part[half:]
            else:
                objections.update((row.id, str(objection)) for row in part)
    return count, taken
