"""Which versions this release speaks. One number covers the calls between nodes and the entries of the control log.

Two nodes talk if they have a version in common. The cluster's own version is the newest that all its nodes have
announced in the log (`ClusterState.version`), and whatever a version adds waits for that. So a release that keeps its
predecessor's version here can be rolled out node by node, and rolled back until the last node has it.
"""

from functools import cache
from typing import NamedTuple


class Versions(NamedTuple):
    oldest: int
    newest: int

    def meets(self, other: "Versions") -> bool:
        return self.oldest <= other.newest and other.oldest <= self.newest

    def __str__(self) -> str:
        return f"version {self.newest}" if self.oldest == self.newest else f"versions {self.oldest} to {self.newest}"


SPOKEN = Versions(6, 6)


@cache
def release() -> str:
    """As users know it, such as 0.4.0. No rule depends on it."""
    from importlib.metadata import version  # which is slow to import

    return version("efface")
