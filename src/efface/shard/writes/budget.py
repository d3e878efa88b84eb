"""How much of a client's call a primary takes on at once. Its reply then has fewer outcomes, and the rest comes again.

Every replica parses what is stored, in order. So one long call would pass its time, and hold up the commits of others.
"""

from collections.abc import Iterator, Sequence

from efface.api.limits import META_BYTES
from efface.base.digests import DIGEST_BYTES
from efface.base.items import Item
from efface.engine.cost import HEAVY_US, STEP_US
from efface.engine.parsing import IndexFrame
from efface.engine.slice import cost_us
from efface.shard.replication.primary import Primary

RUN_PIECES = 2048  # subjects and chunks of one record's drafts in a step
_READ_BYTES_A_US = 200
_A_SUBJECT_US = 4
_META_US = META_BYTES // _READ_BYTES_A_US  # each draft of a run may go over all of the stored `meta`


class WriteBudget:
    def __init__(self, primary: Primary, tenant: bytes) -> None:
        self._primary, self._tenant = primary, tenant
        self._spent_us = 0

    def spend(self, cost_us: int) -> None:
        self._spent_us += cost_us

    @property
    def is_over(self) -> bool:
        return self._spent_us >= HEAVY_US

    def steps(
        self, drafts: Sequence[Item], frames: Sequence[IndexFrame | None], parsing: Sequence[int]
    ) -> Iterator[slice]:
        """A small draft may stand for a large record. Of a run of one record's drafts, only the last is stored."""
        first = effort = pieces = stored_us = run_us = 0
        for at, draft in enumerate(drafts):
            is_run = at > 0 and draft.head.key == drafts[at - 1].head.key
            is_long = pieces >= RUN_PIECES or run_us >= max(2 * STEP_US, stored_us)  # a cut stores the record again
            if is_long if is_run else effort >= STEP_US:
                yield slice(first, at)
                first, effort = at, 0
            if at == first or not is_run:
                self.spend(stored_us := self._stored_us(draft.head.key))
                effort, pieces, run_us = effort + stored_us, 0, 0
            effort += cost_us(draft, frames[at], parsing[at])
            pieces += len(draft.head.subjects) // DIGEST_BYTES + draft.head.chunks
            run_us += min(stored_us, _META_US)
        yield slice(first, len(drafts))

    def _stored_us(self, key: bytes) -> int:
        slice_ = self._primary.replica.find(self._tenant)
        if slice_ is None or (head := slice_.catalog.alive(key)) is None:
            return 0
        return slice_.stored_bytes(key) // _READ_BYTES_A_US + len(head.subjects) // DIGEST_BYTES * _A_SUBJECT_US
