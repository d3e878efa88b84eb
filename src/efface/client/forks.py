"""A forked child inherits no call that is under way, no lock and no connection.

It has only the thread that forked, so whatever the others held would stay held, or be sent a second time.
"""

import os
import weakref
from collections.abc import Callable
from typing import Generic, Protocol, TypeVar

T = TypeVar("T")


class PerProcess(Generic[T]):
    """A value that each process makes for itself. It goes by the process id, since some servers fork with no hooks."""

    def __init__(self, make: Callable[[], T]) -> None:
        self._make, self._made = make, (os.getpid(), make())

    def __call__(self) -> T:
        if self._made[0] != os.getpid():
            self._made = os.getpid(), self._make()
        return self._made[1]


class _HasSocket(Protocol):
    def fileno(self) -> int:
        """Negative once it is closed."""


_connections: set[weakref.ref[_HasSocket]] = set()


def keep_from_children(connection: _HasSocket) -> None:
    """While a child has a copy, closing it does nothing, and the node would carry out a request that was given up."""
    _connections.add(weakref.ref(connection, _connections.discard))


def _drop_connections() -> None:
    """Each descriptor stays open, on the null device, since its owner may still close it."""
    for reference in list(_connections):
        if (connection := reference()) and (descriptor := connection.fileno()) >= 0:
            with open(os.devnull, "rb", buffering=0) as null:
                os.dup2(null.fileno(), descriptor, inheritable=False)
    _connections.clear()


os.register_at_fork(after_in_child=_drop_connections)
