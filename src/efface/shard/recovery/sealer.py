"""Seals a primary's entries to the key that the control log names, and remembers whom each key may still show."""

from dataclasses import dataclass, field

from efface.base.digests import unpack
from efface.bundle.entries import Changes, seal_entry
from efface.bundle.envelopes import Envelope
from efface.shard.recovery.manifest_writer import ManifestWriter
from efface.shard.replica import Replica

SUBJECTS_KEPT = 1 << 14


@dataclass
class _Sealed:
    """To one key. Beyond so many subjects, and with items, any erasure in these tenants may concern it."""

    envelope: Envelope  # which opens them too, and so must go with the key
    tenants: set[bytes] = field(default_factory=set)
    subjects: set[bytes] | None = field(default_factory=set)


class Sealer:
    def __init__(self, replica: Replica, manifest_writer: ManifestWriter) -> None:
        self._replica, self._state, self._manifest_writer, self._term = (
            replica,
            replica.state,
            manifest_writer,
            replica.shard.term,
        )
        self._sealed: dict[bytes, _Sealed] = {}

    @property
    def key(self) -> bytes:
        return self._state.bundle.entry_keys.get(self._replica.number, b"")

    @property
    def has_key(self) -> bool:
        """Until it has read the recovery manifest, it takes that to have the key. If it has not, it shows a gap."""
        return bool(self.key) and (
            self.key in self._manifest_writer.held.entry_keys or not self._manifest_writer.is_claimed
        )

    @property
    def is_ready(self) -> bool:
        return self.has_key and self._manifest_writer.may_sign

    async def prepare(self) -> bool:
        """False if only a checkpoint can bring it a key."""
        if self.has_key:
            await self._manifest_writer.log_key()
            await self._replica.follower.bundled(self._state.bundle.manifests.get(self._replica.number, 0))
        return self.has_key

    def seal(self, number: int, changes: Changes) -> bytes:
        if not (sealed := self._sealed.get(self.key)):
            sealed = self._sealed[self.key] = _Sealed(Envelope(self.key))
        sealed.tenants.update(changes.recovery_records, changes.rows)
        if changes.rows or sealed.subjects is None or len(sealed.subjects) > SUBJECTS_KEPT:
            sealed.subjects = None
        else:
            sealed.subjects.update(
                unpack(b"".join([f.subjects or b"" for its in changes.recovery_records.values() for f in its]))
            )
        return seal_entry(
            (self._replica.number, self._term, number), changes, sealed.envelope, self._manifest_writer.key
        )

    def note_checkpoint(self) -> None:
        """Until then, the recovery records under a key that the recovery manifest has lost were still to go there."""
        self._sealed = {key: its for key, its in self._sealed.items() if key in self._manifest_writer.held.entry_keys}

    def keys_that_may_show(self, erasures: dict[bytes, bytes]) -> set[bytes]:
        """Targets are by tenant. Any key of an earlier term may have a late entry."""

        def may_show(sealed: _Sealed, tenant: bytes) -> bool:
            if sealed.subjects is None or self._state.tenants[tenant].gone:
                return True
            return not sealed.subjects.isdisjoint(unpack(erasures[tenant]))

        used = (
            key for key, its in self._sealed.items() if any(may_show(its, t) for t in its.tenants & erasures.keys())
        )
        return {*used, *(self._manifest_writer.held.entry_keys.keys() - self._manifest_writer.own_entry_keys)}
