"""Which of a shard's records legal holds keep: each living or lost one whose id or any subject is a hold's target."""

import hashlib
from collections.abc import Container, Iterable, Mapping
from itertools import chain

from efface.base.digests import DIGEST_BYTES, unpack
from efface.base.items import Head
from efface.cluster.control.guards import DOUBTS_SINCE
from efface.cluster.control.links import Links
from efface.engine.slice import EngineContext

Guards = dict[bytes, dict[bytes, None]]  # by hold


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

    def erasable(self, records: list[bytes]) -> list[bytes]:
        """Of the digests of ids that no hold keeps: those with no guard, or one that has yet to be judged."""
        guards, state = self._logged.guards, self._state
        guarded = guards.held_by(state, self._tenant, records, state.position)
        if guarded and state.version >= DOUBTS_SINCE:
            needless = set(guards.of_records(list(guarded)))
            deferred = guards.deferred(self._tenant, list(guarded), state.position)
            guarded = {
                record: holds
                for record, holds in guarded.items()
                if record in deferred or any((record, hold) not in needless for hold in holds)
            }
        return [record for record in records if record not in guarded]

    def unguarded(self, records: Mapping[bytes, Head], new_keys: Container[bytes] = ()) -> Guards:
        """Of living records, by the digests of their ids. A subject who is only linked to one could strike it too.

        But a redaction's new key is linked to those whom it drops, and is not held before that link ends.
        """
        active = self._state.holds.active.get(self._tenant, {})
        links, due = self._state.links.get(self._tenant, Links()).pending, Guards()
        for record, holds in self.keeping({record: head.subjects for record, head in records.items()}).items():
            link = None if records[record].key in new_keys else links.get(records[record].key)
            subjects = records[record].subjects + (link.subjects + link.watched if link else b"")
            for hold in sorted(hold for hold in holds if not active[hold].has_everything):
                due.setdefault(hold, {}).update(dict.fromkeys([record, *unpack(subjects)]))
        digests = list(set(chain.from_iterable(due.values())))
        if not digests:
            return {}
        # In this order, since a verdict may end a guard and its doubt between the two queries.
        doubted = set(self._logged.guards.in_doubt(digests, renewed_too=False))
        for digest, holds_ in self._logged.guards.of(digests, self._state.position).items():
            for hold in (hold for hold in holds_ if hold in due and (digest, hold) not in doubted):
                due[hold].pop(digest, None)
        return {hold: left for hold, left in due.items() if left}

    def undated(self, records: list[bytes]) -> Guards:
        """Before these are deleted, the log must show that the holds came first. A custodian may be added later.

        So the newest hold guards a digest that stands for each deletion. That stops no erasure, and outlasts any.
        """
        active = self._state.holds.active[self._tenant]
        newest, digests = max(active, key=lambda hold: (active[hold].position, hold)), list(map(_deletion_of, records))
        logged = self._logged.guards.of(digests, self._state.position) if digests else {}
        due = dict.fromkeys(digest for digest in digests if newest not in logged.get(digest, ()))
        return {newest: due} if due else {}

    def deleted_at(self, record: bytes) -> int:
        """A position after all holds that came before its last deletion, and before any other. 0 if none came first."""
        return self._logged.guards.last_at(_deletion_of(record))


def _deletion_of(record: bytes) -> bytes:
    return hashlib.blake2b(record, digest_size=DIGEST_BYTES, person=b"deletion").digest()
