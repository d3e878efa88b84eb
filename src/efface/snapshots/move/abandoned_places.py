"""Looks out for places that were abandoned while they were away. Until they are told, a restore would take them."""

from efface.base.tasks import attempt_all
from efface.bundle.recovery_log.runs import whole_tail
from efface.bundle.stores.objects import ObjectStore
from efface.bundle.succession import note_abandonment
from efface.bundle.tail import TAIL, Bundle, Tail
from efface.cluster.control.follower import StateFollower
from efface.snapshots.sites import Sites, disown, is_home_of


class Disowning:
    def __init__(self, follower: StateFollower, sites: Sites) -> None:
        self._follower, self._snapshots, self._sites = follower, follower.state.snapshots, sites
        self._told: set[tuple[str, ObjectStore, str]] = set()  # of which move, and the object that each is known by

    async def look(self) -> None:
        """A marker may have been given up before its bundle was. A drill writes nothing in its cluster's places."""
        snapshots, in_force, due = self._snapshots, self._sites.at().stores, []
        for name, move in () if snapshots.is_drill else snapshots.bundle_abandonments.items():
            left = self._sites.at(move.source)
            due += [
                (name, store, marker)
                for marker, at_ms in snapshots.abandoned.items()
                for store in left.stores
                if at_ms <= move.at_ms or store not in in_force
            ]
            if left.bundle not in in_force:
                due.append((name, left.bundle, TAIL))
        due = [each for each in due if each not in self._told]
        answers = await attempt_all(
            self._disown_tail(store) if sign == TAIL else disown(store, sign) for _, store, sign in due
        )
        self._told.update(each for each, is_told in zip(due, answers, strict=True) if is_told)

    async def _disown_tail(self, store: ObjectStore) -> bool:
        """A bundle has no marker while there is no snapshot. One that a restore has claimed is left alone."""
        state, bundle = self._follower.state, Bundle.of(self._follower.env.config, store)
        note = Tail(
            state.bundle.origin, state.bundle.generation, state.position, moved_to=self._sites.at().bundle.place
        )
        tail = await bundle.read()
        if not tail or tail.origin != note.origin or tail.generation > note.generation:
            return False
        if is_behind := tail.position < note.position:
            await self._follower.bundled(note.position)  # it may be the one in force, under another name
            is_behind = (await whole_tail(bundle)).position < note.position
        if is_behind:
            await note_abandonment(bundle, note)
        return is_behind

    async def unmark_copies(self, markers: list[str]) -> list[str]:
        """Of abandoned archives that the places in force held, and which are now emptied. Returns the originals.

        A copy has the marker too, and emptying it says nothing of the place that was abandoned.
        """
        here, originals = self._sites.at(), []
        for marker in markers:
            home = self._sites.at(self._snapshots.abandoned_in.get(marker))
            copies = [store for store in here.stores if store not in home.stores or not await is_home_of(store, marker)]
            for store in copies:
                await store.delete([marker])
            if not copies:
                originals.append(marker)
        return originals
