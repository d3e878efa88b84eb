"""Keeps a write that was held up on its way from landing over a later one. models/late_writes.py checks the rules.

Each reply to a write gives the slice's last seqno, and each write carries the last one that its sender had seen. What
is written after the sender has given up gets a higher seqno, in this term or a later one, and so does a repeat.
"""

from collections.abc import Iterable, Sequence

from efface.base.items import Head, Item
from efface.shard import calls
from efface.shard.replication.primary import Primary


class Fence:
    """Of one call. It must be asked in the same step of the event loop that stores the item."""

    def __init__(self, primary: Primary, tenant: bytes, seen: int) -> None:
        self._primary, self._tenant = primary, tenant
        self._seen = seen if seen <= self._last_seqno() else 0  # a higher one is from another history
        self._own: set[int] = set()  # a call may name an id twice

    def refuses(self, stored: Head | None) -> bool:
        return stored is not None and stored.seqno > self._seen and stored.seqno not in self._own

    def passed(self, items: Iterable[Item]) -> None:
        self._own.update([item.head.seqno for item in items])

    async def committed(self, outcomes: Sequence[calls.Outcome | None]) -> None:
        """A call that was refused whole does not wait for others' writes, or it would lose its next race too."""
        if any(outcome != calls.FENCED for outcome in outcomes):
            await self._primary.committed()

    def reply(self, outcomes: Sequence[calls.Outcome | None]) -> calls.Written:
        return calls.Written(list(outcomes), self._last_seqno())

    def _last_seqno(self) -> int:
        slice_ = self._primary.replica.find(self._tenant)
        return self._primary.last_seqno(slice_) if slice_ and self._primary.current else 0
