"""What became of finished leases, for a result that is handed in again. Each takes eight bytes for a while."""

from array import array

from efface.api.schemas import JobStatus
from efface.base.tasks import now_s

BLOCK = 256  # leases
_STATUSES: tuple[JobStatus, ...] = ("expired", "erased", "stored")


class Outcomes:
    """By the numbers of leases, which are given out in order."""

    def __init__(self) -> None:
        self._blocks: dict[int, array[int]] = {}
        self._until_s: dict[int, float] = {}

    def note(self, lease: int, status: JobStatus, version: int, until_s: float) -> None:
        block, place = divmod(lease, BLOCK)
        if block not in self._blocks:
            self._blocks[block] = array("Q", [0]) * BLOCK
        self._blocks[block][place] = version << 2 | _STATUSES.index(status)
        self._until_s[block] = max(until_s, self._until_s.get(block, until_s))

    def get(self, lease: int) -> tuple[JobStatus, int]:
        """With the version of what was stored. One that is unknown has expired."""
        block, place = divmod(lease, BLOCK)
        packed = self._blocks[block][place] if block in self._blocks else 0
        return _STATUSES[packed & 3], packed >> 2

    def forget_expired(self) -> None:
        now = now_s()
        for block in [block for block, until_s in self._until_s.items() if until_s < now]:
            del self._blocks[block], self._until_s[block]
