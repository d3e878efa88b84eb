"""What the control log needs from etcd: an array of immutable entries with a compare-and-swap on its end.

Safety rests on `append` alone. Reads may be stale, and a wait may miss a change.
"""

from typing import NamedTuple, Protocol


class Tip(NamedTuple):
    """The end of the log. An empty log has position 0 and an empty link."""

    position: int
    link: bytes  # the hash chain up to this position


class ControlStore(Protocol):
    """Every method raises Unavailable when it has no answer. An append may then have happened."""

    async def append(self, after: Tip, entry: bytes, link: bytes, *, is_first: bool = False) -> Tip:
        """Stores `entry` (at most 1 MiB) at `after.position + 1` if the tip is `after`.

        With `is_first` the store must be empty instead, and what came before the entry counts as trimmed.

        Returns the tip afterwards: `(after.position + 1, link)` when the entry is stored.
        """

    async def read(self, after: int) -> list[tuple[int, bytes]]:
        """Some of the entries past a position, in order, with their positions. Trimmed ones are left out."""

    async def wait(self, after: int, timeout_s: float) -> list[tuple[int, bytes]]:
        """Like `read`, but waits up to `timeout_s` for an entry."""

    async def leave_nonce(self, name: str, nonce: bytes) -> None:
        """Beside the log, in the place of the last one of that name."""

    async def find_nonce(self, name: str) -> bytes:
        """Empty if there is none."""

    async def trim(self, through: int) -> None:
        """Drops the entries up to a position. The tip stays."""
