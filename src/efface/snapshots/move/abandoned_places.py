"""Looks out for places that were abandoned while they were away. Until they are told, a restore would take them."""

from efface.base.tasks import attempt_all
from efface.bundle.stores.objects import ObjectStore
from efface.cluster.control.snapshots import Snapshots
from efface.snapshots.sites import Sites, disown


class Disowning:
    def __init__(self, snapshots: Snapshots, sites: Sites) -> None:
        self._snapshots, self._sites = snapshots, sites
        self._told: set[tuple[ObjectStore, str]] = set()

    async def look(self) -> None:
        """A marker may have been given up before its bundle was. A drill writes nothing in its cluster's places."""
        snapshots, in_force = self._snapshots, self._sites.at().stores
        due = [
            (store, marker)
            for move in snapshots.moves.values()
            for marker, at_ms in snapshots.abandoned.items()
            if move.abandon and "bundle_path" in move.target and not snapshots.is_drill
            for store in self._sites.at(move.source).stores
            if (store, marker) not in self._told and (at_ms <= move.at_ms or store not in in_force)
        ]
        answers = await attempt_all(disown(*each) for each in due)
        self._told.update(each for each, is_told in zip(due, answers, strict=True) if is_told)
