"""Which of a shard's records legal holds keep: each living one whose id or any subject is among a hold's targets."""

from collections.abc import Iterable, Mapping
from itertools import chain

from efface.base.digests import unpack
from efface.base.items import Head
from efface.cluster.control.links import Links
from efface.engine.catalog import Catalog, Marker
from efface.engine.slice import EngineContext

Guards = dict[bytes, dict[bytes, None]]  # by hold


def is_lost(catalog: Catalog, head: Head) -> bool:
    """Whether it is the marker of a record that lived until a loss. Its source and its outside rows still have it."""
    return head.is_lost or bool(catalog.markers.get(head.key, Marker()).undone)


class Holding:
    """The holds of one tenant, as of its process's position in the log."""

    def __init__(self, context: EngineContext, tenant: bytes) -> None:
        self._state, self._logged, self._tenant = context.state, context.door.logged, tenant
        self._wide = 0, set[bytes]()  # the holds on everything, as of a position

    def ids(self, keys: Iterable[bytes]) -> dict[bytes, bytes]:
        """The digest of each record's id, by its item key."""
        found = {key: key for key in keys}
        is_possible = self._state.tenants[self._tenant].redacted_at
        return found | self._logged.redactions.records(found, self._state.position) if is_possible else found

    def keeping(self, records: Mapping[bytes, bytes]) -> dict[bytes, set[bytes]]:
        """Given the subjects of living records by the digests of their ids: the holds of those that have any."""
        active = self._state.holds.active.get(self._tenant, {})
        if self._wide[0] != self._state.position:
            self._wide = self._state.position, {key for key, hold in active.items() if hold.has_everything}
        wide = self._wide[1]
        digests = list({*records, *unpack(b"".join(records.values()))})
        targets = self._logged.guards.of(digests, self._state.position, only_targets=True)
        found = {}
        for record, subjects in records.items() if targets or wide else ():
            named = (hold for digest in (record, *unpack(subjects)) for hold in targets.get(digest, ()))
            if holds := wide.union(filter(active.__contains__, named)):
                found[record] = holds
        return found

    def names(self, record: bytes) -> bool:
        """Whether the digest of its id is a hold's target."""
        holds = self._logged.guards.of([record], self._state.position, only_targets=True).get(record, ())
        return any(self._state.holds.get(self._tenant, hold) for hold in holds)

    def since(self, record: bytes, subjects: bytes) -> int:
        """The position of the first hold that would keep such a record, or 0."""
        active = self._state.holds.active[self._tenant]
        return min((active[hold].position for hold in self.keeping({record: subjects}).get(record, ())), default=0)

    def kept(self, living: Iterable[Head]) -> set[bytes]:
        """The keys of those that are held."""
        subjects = {head.key: head.subjects for head in living}
        ids = self.ids(subjects)
        held = self.keeping({record: subjects[key] for key, record in ids.items()})
        return {key for key, record in ids.items() if record in held}

    def unguarded(self, records: Mapping[bytes, Head]) -> Guards:
        """Of living records, by the digests of their ids. A subject who is only linked to one could strike it too."""
        active = self._state.holds.active.get(self._tenant, {})
        links, due = self._state.links.get(self._tenant, Links()).pending, Guards()
        for record, holds in self.keeping({record: head.subjects for record, head in records.items()}).items():
            link = links.get(records[record].key)
            subjects = records[record].subjects + (link.subjects + link.watched if link else b"")
            for hold in sorted(hold for hold in holds if not active[hold].has_everything):
                due.setdefault(hold, {}).update(dict.fromkeys([record, *unpack(subjects)]))
        digests = list(set(chain.from_iterable(due.values())))
        for digest, holds_ in self._logged.guards.of(digests, self._state.position).items() if digests else ():
            for hold in filter(due.__contains__, holds_):
                due[hold].pop(digest, None)
        return {hold: left for hold, left in due.items() if left}
