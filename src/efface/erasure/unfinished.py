"""Finds the unfinished erasures that a privacy request waits for: those of subjects who may have had aliases.

Every request asks, so the cost must not grow with the number of open erasures.
"""

import heapq
from collections.abc import Iterator
from typing import Any, NamedTuple

from efface.cluster.control import commands as c
from efface.cluster.control.state import ClusterState
from efface.erasure.calls import FindUnfinished
from efface.erasure.ledger_store import COMPLETE, LedgerStore

_WITH_A_SUBJECT = f"""state < {COMPLETE} AND id >= :first AND EXISTS (
    SELECT 1 FROM erasures WHERE number >= id AND number < id + count AND kind = {c.TARGET_KINDS.index("subject")}
)"""


class _Batch(NamedTuple):
    id: int
    position: int  # it rises with the id
    tenant: bytes


class Unfinished:
    def __init__(self, book: LedgerStore, state: ClusterState) -> None:
        self._book, self._state = book, state
        self._first = 0  # no batch before this id is awaited. None ever will be, since completion never reverts

    def find(self, call: FindUnfinished) -> list[bytes]:
        oldest = self._oldest(*(self._batches("open_batches", "state", state) for state in range(COMPLETE)))
        self._first = oldest.id if oldest else self._book.size + 1
        if oldest is None or oldest.position >= call.before:
            return []
        if call.among is None:
            return [oldest.tenant]
        for tenant in call.among:
            its = self._oldest(self._batches("batches_by_tenant", "tenant", tenant))
            if its and its.position < call.before:
                return [tenant]
        return []

    def _oldest(self, *batches: Iterator[_Batch]) -> _Batch | None:
        aliased_at = self._state.aliased_at
        awaited = (one for one in heapq.merge(*batches) if one.position > aliased_at.get(one.tenant, one.position))
        return next(awaited, None)

    def _batches(self, index: str, column: str, value: int | bytes) -> Iterator[_Batch]:
        """Oldest first, and read only as far as they are taken."""
        rows: Iterator[Any] = self._book.db.execute(
            f"SELECT id, position, tenant FROM batches INDEXED BY {index}"
            f" WHERE {column} = :value AND {_WITH_A_SUBJECT} ORDER BY id",
            {"first": self._first, "value": value},
        )
        return map(_Batch._make, rows)
