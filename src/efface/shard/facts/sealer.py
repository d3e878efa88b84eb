"""Seals a primary's entries to the key that the control log names, and remembers whom each key may still show."""

from dataclasses import dataclass, field

from efface.base.digests import unpack
from efface.bundle.entries import Changes, seal_entry
from efface.bundle.envelopes import Envelope
from efface.shard.facts.binding import Binding
from efface.shard.replica import Replica

SUBJECTS_KEPT = 1 << 14


@dataclass
class _Sealed:
    """To one key. Beyond so many subjects, and with items, any erasure in these tenants may concern it."""

    envelope: Envelope  # which opens them too, and so must go with the key
    tenants: set[bytes] = field(default_factory=set)
    subjects: set[bytes] | None = field(default_factory=set)


class Sealer:
    def __init__(self, replica: Replica, binding: Binding) -> None:
        self._replica, self._state, self._binding, self._term = replica, replica.state, binding, replica.shard.term
        self._sealed: dict[bytes, _Sealed] = {}

    @property
    def key(self) -> bytes:
        return self._state.bundle.entry_keys.get(self._replica.number, b"")

    @property
    def has_key(self) -> bool:
        """Until it has read the binder, it takes that to have the key. If it has not, it shows a gap."""
        return bool(self.key) and (self.key in self._binding.held.entry_keys or not self._binding.is_claimed)

    @property
    def is_ready(self) -> bool:
        return self.has_key and self._binding.may_sign

    async def prepare(self) -> bool:
        """False if only a checkpoint can bring it a key."""
        if self.has_key:
            await self._binding.log_key()
            await self._replica.follower.bundled(self._state.bundle.binders.get(self._replica.number, 0))
        return self.has_key

    def seal(self, number: int, changes: Changes) -> bytes:
        if not (sealed := self._sealed.get(self.key)):
            sealed = self._sealed[self.key] = _Sealed(Envelope(self.key))
        sealed.tenants.update(changes.facts, changes.rows)
        if changes.rows or sealed.subjects is None or len(sealed.subjects) > SUBJECTS_KEPT:
            sealed.subjects = None
        else:
            sealed.subjects.update(unpack(b"".join([f.subjects or b"" for its in changes.facts.values() for f in its])))
        return seal_entry((self._replica.number, self._term, number), changes, sealed.envelope, self._binding.key)

    def note_checkpoint(self) -> None:
        """Until then, the facts under a key that the binder has lost were still to go there."""
        self._sealed = {key: its for key, its in self._sealed.items() if key in self._binding.held.entry_keys}

    def keys_that_may_show(self, erasures: dict[bytes, bytes]) -> set[bytes]:
        """Targets are by tenant. Any key of an earlier term may have a late entry."""

        def may_show(sealed: _Sealed, tenant: bytes) -> bool:
            if sealed.subjects is None or self._state.tenants[tenant].gone:
                return True
            return not sealed.subjects.isdisjoint(unpack(erasures[tenant]))

        used = (
            key for key, its in self._sealed.items() if any(may_show(its, t) for t in its.tenants & erasures.keys())
        )
        return {*used, *(self._binding.held.entry_keys.keys() - self._binding.own_entry_keys)}
