"""A segment's slots as verification reads them. Each column is made once, since a small table pays by the call."""

import numpy as np
from numpy.typing import NDArray

from efface.engine.heads import KEY, Keys
from efface.engine.storage import digest_sets, layout
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.layout import SLOT_FIELDS


class SlotTable:
    """An unsound slot is counted, and is then in no column."""

    def __init__(self, table: bytes, cipher: Cipher) -> None:
        self.slots = slots = np.frombuffer(table, SLOT_FIELDS)  # with their digests sealed
        self.kinds, sound = slots["kind"].copy(), layout.sound_slots(table)
        shredded = slots.compress(sound & (self.kinds == layout.SHREDDED))
        self.unsound = len(sound) - int(np.count_nonzero(sound))
        if self.unsound:
            self.kinds[~sound] = layout.SHREDDED
        places = layout.has_digests(self.kinds).nonzero()[0]
        self._naming = naming = np.frombuffer(layout.opened(slots.take(places).tobytes(), cipher), SLOT_FIELDS)
        # A slot of further subjects has one where a head has its key, so the two are searched alike.
        self._digests = naming.view(KEY).reshape(-1, layout.DIGESTS_A_SLOT)[:, :2].ravel()
        self._hashes = digest_sets.hashes_of(self._digests)
        self._begins = naming["kind"] != layout.MORE_SUBJECTS
        firsts = self._begins.nonzero()[0]
        self.firsts, self.heads = places.take(firsts), naming.take(firsts)  # each item's first slot: its place, and it
        self.keys, self.key_hashes = self._digests.take(2 * firsts), self._hashes.take(2 * firsts)
        self.short_hashes = digest_sets.ordered(self._hashes)
        self.readable = int(np.count_nonzero(~naming["flags"] & layout.SEALED)) if cipher.digests else 0
        if shredded.tobytes() != layout.SHREDDED_SLOT * len(shredded):  # so are those that were not shredded whole
            self.readable += sum(slot.tobytes() != layout.SHREDDED_SLOT for slot in shredded)

    def covered(self, tombstones: digest_sets.Tombstones) -> list[int]:
        """The places, among the heads, of the items that a tombstone covers and that are more than a stub."""
        if not digest_sets.meet(tombstones.short_hashes, self.short_hashes):
            return []
        owners, is_exposed = self._owners()
        hits = tombstones.places_in(self._digests, self._hashes, is_exposed.repeat(2))
        return [int(owners[hit // 2]) for hit in hits]

    def exposed(self) -> Keys:
        """The keys and subjects of the items that are more than a stub."""
        return self._digests.compress(self._owners()[1].repeat(2))

    def _owners(self) -> tuple[NDArray[np.intp], NDArray[np.bool_]]:
        """For each slot with digests: the place of its item, and whether it has one that is more than a stub."""
        owners = self._begins.cumsum() - 1
        is_more = self.heads["flags"] & (layout.PURGED | layout.HAS_BODY) != layout.PURGED
        return owners, np.append(is_more, False).take(owners)
