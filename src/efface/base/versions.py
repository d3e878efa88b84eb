"""Which versions this release speaks. One number covers calls between nodes, the control log and all stored formats.

Two nodes talk if they have a version in common. They all keep to the cluster's version (`ClusterState.version`), which
rises only when the operator finishes an upgrade. So a release can be rolled out node by node over its predecessor, and
rolled back until then. docs/internals/versions.md says how to add something to a version.
"""

from functools import cache
from typing import NamedTuple

from msgspec import Meta


class Versions(NamedTuple):
    oldest: int
    newest: int

    def meets(self, other: "Versions") -> bool:
        return self.oldest <= other.newest and other.oldest <= self.newest

    def __str__(self) -> str:
        return f"version {self.newest}" if self.oldest == self.newest else f"versions {self.oldest} to {self.newest}"


SPOKEN = Versions(7, 8)


def since(version: int, *, is_hint: bool = False) -> Meta:
    """Marks a field that a version adds, as in `Annotated[int, since(8)] = 0`. Earlier nodes drop it without a word.

    So it keeps its default until the cluster has that version, unless it is a hint, whose loss does no harm.
    """
    return Meta(extra={"since": version, "is_hint": is_hint})


@cache
def release() -> str:
    """As users know it, such as 0.4.0. No rule depends on it."""
    from importlib.metadata import version  # which is slow to import

    return version("efface")
