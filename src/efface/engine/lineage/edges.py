"""A graph that can be followed both ways, for parents that mostly have one child."""

from collections.abc import Iterable, Iterator
from sys import getsizeof
from typing import Generic, TypeVar

Parent = TypeVar("Parent")

_POINTER = 8


class Edges(Generic[Parent]):
    __slots__ = ("children", "count", "parents")

    def __init__(self) -> None:
        self.parents: dict[bytes, tuple[Parent, ...]] = {}
        self.children: dict[Parent, tuple[bytes] | dict[bytes, None]] = {}  # an only child's parents share its tuple
        self.count = 0

    def link(self, child: bytes, parents: Iterable[Parent]) -> None:
        """Of a child that has no parents yet."""
        self.parents[child] = distinct = tuple(dict.fromkeys(parents))
        self.count += len(distinct)
        alone = (child,)
        for parent in distinct:
            others = self.children.setdefault(parent, alone)
            if isinstance(others, dict):
                others[child] = None
            elif others is not alone:
                self.children[parent] = dict.fromkeys(others + alone)

    def unlink(self, child: bytes) -> tuple[Parent, ...]:
        """Returns the parents that it had. The edges to its own children stay."""
        parents = self.parents.pop(child, ())
        self.count -= len(parents)
        for parent in parents:
            others = self.children[parent]
            if isinstance(others, dict) and len(others) > 1:
                del others[child]
            else:
                del self.children[parent]
        return parents

    @property
    def nbytes(self) -> int:
        """Apart from the nodes themselves."""
        tuples = len(self.parents) * (getsizeof(()) + getsizeof((b"",))) + self.count * _POINTER
        siblings = (self.count - len(self.children)) * getsizeof({b"": None})  # at most
        return getsizeof(self.parents) + getsizeof(self.children) + tuples + siblings


def generations(edges: Edges[bytes], nodes: set[bytes]) -> Iterator[set[bytes]]:
    """The nodes, their children, and so on. None comes twice."""
    found = set(nodes)
    while nodes:
        yield nodes
        nodes = set[bytes]().union(*filter(None, map(edges.children.get, nodes))) - found
        found |= nodes


def with_descendants(edges: Edges[bytes], nodes: set[bytes]) -> set[bytes]:
    return set[bytes]().union(*generations(edges, nodes))
