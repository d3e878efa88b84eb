"""Verification's own view of lineage, made from stored bytes alone. It shares no state with the graph that hides."""

from efface.engine.lineage.edges import Edges, with_descendants
from efface.engine.lineage.sources import Lineage, Ref


class Tracing:
    """Is given the *sound* lineages, whose own records may all be used. One that cites any other may hide anything."""

    def __init__(self) -> None:
        self.sound: dict[Ref, bool] = {}  # with whether an artifact's content was made from it
        self._citations = Edges[Ref]()
        self._unsound: set[Ref] = set()  # that are cited

    def add(self, ref: Ref, lineage: Lineage, has_content: bool) -> None:
        if ref not in self.sound and (cited := lineage.cited()):
            self._citations.link(ref, cited)
            self._unsound.update(set(cited).difference(self.sound))
        self.sound[ref] = has_content or self.sound.get(ref, False)
        self._unsound.discard(ref)

    def remove(self, ref: Ref) -> None:
        del self.sound[ref]
        self._unsound -= set(self._citations.unlink(ref)).difference(self._citations.children)
        if ref in self._citations.children:
            self._unsound.add(ref)

    def untraceable(self) -> set[Ref]:
        """The sound lineages with content that descend from one which is not sound."""
        return set(filter(self.sound.get, with_descendants(self._citations, self._unsound)))
