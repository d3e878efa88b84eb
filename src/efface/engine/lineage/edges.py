"""A graph that can be followed both ways, for nodes that mostly have one child or none."""

from collections.abc import Collection, Container, Iterable
from sys import getsizeof

_POINTER = 8


class Edges:
    __slots__ = ("_children", "_parents", "count")

    def __init__(self) -> None:
        self._parents: dict[bytes, tuple[bytes, ...]] = {}
        self._children: dict[bytes, tuple[bytes] | dict[bytes, None]] = {}  # an only child's parents share its tuple
        self.count = 0

    def parents(self, child: bytes) -> tuple[bytes, ...]:
        return self._parents.get(child, ())

    def children(self, parent: bytes) -> Collection[bytes]:
        return self._children.get(parent, ())

    def below(self, nodes: Iterable[bytes], barred: Container[bytes] = ()) -> set[bytes]:
        """The nodes and all their descendants, except those that are barred or lie only behind such."""
        found = {node for node in nodes if node not in barred}
        queue = list(found) if self._children else []
        while queue:
            for child in self._children.get(queue.pop(), ()):
                if child not in found and child not in barred:
                    found.add(child)
                    queue.append(child)
        return found

    def link(self, child: bytes, parents: Iterable[bytes]) -> None:
        """Of a child that has none."""
        self._parents[child] = distinct = tuple(dict.fromkeys(parents))
        self.count += len(distinct)
        alone = (child,)
        for parent in distinct:
            others = self._children.setdefault(parent, alone)
            if isinstance(others, dict):
                others[child] = None
            elif others is not alone:
                self._children[parent] = dict.fromkeys(others + alone)

    def remove(self, child: bytes) -> None:
        """Its edges to its parents. Those from its children stay."""
        for parent in self._parents.pop(child, ()):
            self.count -= 1
            others = self._children[parent]
            if isinstance(others, dict) and len(others) > 1:
                del others[child]
            else:
                del self._children[parent]

    @property
    def nbytes(self) -> int:
        """Apart from the nodes themselves."""
        tuples = len(self._parents) * (getsizeof(()) + getsizeof((b"",))) + self.count * _POINTER
        siblings = (self.count - len(self._children)) * getsizeof({b"": None})  # at most
        return getsizeof(self) + getsizeof(self._parents) + getsizeof(self._children) + tuples + siblings
