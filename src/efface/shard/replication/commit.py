"""The commit pipeline of one term. It is pure: it is told of changes and acknowledgements, and says what has committed.

    put -> synced by every writer: committed -> in the bundle, where backups are made: confirmable -> shown

Each change gets the next *ticket*. A put is one or more changes that are shown together, and is known by its first.
"""

from collections import deque
from collections.abc import Container, Iterable
from typing import NamedTuple

from efface.shard.calls import Change


class Uncommitted(NamedTuple):
    change: Change
    nbytes: int
    ticket: int


class _Unconfirmed(NamedTuple):
    first: int
    last: int
    nbytes: int


class Commits:
    """No ticket here ever goes back, whichever members come or go."""

    def __init__(self) -> None:
        self.ticket = 0  # of the last change
        self.synced = 0  # by the primary's own disk
        self.committed = 0
        self.backed_up = 0  # the bundle has the puts through this. -1 while it may lack some of earlier terms
        self.confirmable = 0  # the last put that members may be told to show
        self.shown = 0  # by the primary's own replica
        self.uncommitted: deque[Uncommitted] = deque()
        self.uncommitted_bytes = self.unconfirmed_bytes = 0
        self._unconfirmed: deque[_Unconfirmed] = deque()

    def add(self, change: Change, nbytes: int) -> Uncommitted:
        self.ticket += 1
        self.uncommitted.append(added := Uncommitted(change, nbytes, self.ticket))
        self.uncommitted_bytes += nbytes
        return added

    def hold(self, first: int, nbytes: int) -> None:
        """The changes from this ticket on are one put, which no member shows until it is confirmed."""
        self._unconfirmed.append(_Unconfirmed(first, self.ticket, nbytes))
        self.unconfirmed_bytes += nbytes

    def commit(self, synced_by_others: Iterable[int]) -> None:
        """Takes the last ticket that each of the other writers has synced."""
        self.committed = max(self.committed, min([self.synced, *synced_by_others]))
        while self.uncommitted and self.uncommitted[0].ticket <= self.committed:
            self.uncommitted_bytes -= self.uncommitted.popleft().nbytes

    def confirm(self, needs_backups: bool) -> bool:
        """Returns whether there is more to show."""
        before, through = self.confirmable, min(self.committed, self.backed_up) if needs_backups else self.committed
        while self._unconfirmed and self._unconfirmed[0].last <= through:
            self.confirmable, _, nbytes = self._unconfirmed.popleft()
            self.unconfirmed_bytes -= nbytes
        return self.confirmable > before

    def is_done(self, ticket: int, put: int, shown_by_others: Iterable[int]) -> bool:
        """Whether the changes through the ticket are committed, and every writer shows the puts through that one."""
        return self.committed >= ticket and self.shown >= put and min(shown_by_others, default=put) >= put

    @property
    def last_put(self) -> int:
        """Of those that need a confirmation, whether or not they have had it."""
        return self._unconfirmed[-1].first if self._unconfirmed else self.confirmable

    @property
    def last_held(self) -> int:
        """The ticket of the last change that is not confirmable yet, or 0."""
        return self._unconfirmed[-1].last if self._unconfirmed else 0

    def has_uncommitted(self, keys: Container[bytes]) -> bool:
        return any(item.head.key in keys for each in self.uncommitted for item in each.change.items)

    def has_committed(self, tenant: bytes, seqno: int) -> bool:
        changes = (each.change for each in self.uncommitted if each.change.tenant == tenant)
        return all(item.head.seqno != seqno for change in changes for item in change.items)
