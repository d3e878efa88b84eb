"""The only way in which content leaves a slice. A replica hands out a view, and each method leaves out what is dead."""

from collections import Counter
from collections.abc import AsyncIterator
from functools import partial
from itertools import compress

from efface.base.digests import DIGEST_BYTES
from efface.base.items import Item, Kind, Packed
from efface.base.text import caseless
from efface.engine.heads import keys_in
from efface.engine.slice import STEP_ITEMS, Slice
from efface.engine.storage.bodies import read_contents, read_packed
from efface.engine.storage.frames import Block
from efface.engine.storage.parcels import Parcel as Parcel

BATCH_BYTES = 1 << 20

Content = Block  # an item's id, label, version and chunks


class PeerView:
    """For another replica of the tenant. It needs no gate, since all that it gives meets that replica's door."""

    def __init__(self, slice_: Slice) -> None:
        self._slice = slice_
        self.context, self.shard, self.tenant = slice_.context, slice_.shard, slice_.tenant
        self.catalog = slice_.catalog  # heads and lineage, which hold no content

    def export(self, keys: list[bytes]) -> tuple[list[Item], int]:
        """The items of as many of the first keys as make a batch, the dead as stubs, and how many keys that used."""
        used = self.batch_length(keys)
        return self._slice.copies(list(filter(self.catalog.heads.__contains__, keys[:used]))), used

    async def parcels(self) -> AsyncIterator[Parcel]:
        """Most of a slice of wide vectors, far more cheaply than `export`. Each is up to date as it is yielded."""
        async for parcel in self._slice.segment_store.parcels():
            if self._slice.closed:
                return
            yield parcel

    def batch_length(self, keys: list[bytes]) -> int:
        size = used = 0
        for key in keys[: 8 * STEP_ITEMS]:
            if size >= BATCH_BYTES:  # looked at for each key, since one record may fill half a frame
                break
            used += 1
            if head := self.catalog.heads.get(key):
                size += self._slice.stored_bytes(key) + len(head.subjects)
        return used


class View(PeerView):
    """For a client, a worker or a snapshot, once the gate is open.

    It may be kept across turns of the loop: its process applies later tombstones to the same slice, and it raises
    Unavailable once that has closed.
    """

    def get(self, key: bytes) -> Item | None:
        return self._slice.stored(key) if self.catalog.readable(key) else None

    def export_packed(self, keys: list[bytes]) -> tuple[list[Packed], int]:
        """As `export`, in any order. Living records, which are nearly all, take a third of the time."""
        slice_, table = self._slice, self.catalog.heads
        rows = table.find(keys_in(b"".join(keys[: 8 * STEP_ITEMS])))
        sizes = table.places_at(rows)["length"] + DIGEST_BYTES * table.subject_counts(rows)
        rows = rows[: 1 + sizes.cumsum().searchsorted(BATCH_BYTES)]
        is_plain = (table.column("kind", rows) == Kind.RECORD) & ~table.dead_at(rows)
        plain, others = rows[is_plain], table.keys_at(rows[~is_plain & (rows != 0)])
        heads, places, context = table.heads_at(plain).each(), table.places_at(plain), self.context
        packed = slice_.read(lambda _: read_packed(context.env.disk, slice_.folder, context.cipher, heads, places), b"")
        return packed + list(map(Packed.of, slice_.copies(others))), len(rows)

    def contents(self, keys: list[bytes], most_bytes: int) -> list[Content | None]:
        """Of the first keys, and one at least, far more cheaply than `get`. None for what may not be shown."""
        catalog, context, table = self.catalog, self.context, self.catalog.heads
        rows = table.find(keys_in(b"".join(keys)))
        shown = (table.column("kind", rows) == Kind.RECORD) & ~table.dead_at(rows)
        for at in (table.column("kind", rows) == Kind.ARTIFACT).nonzero()[0].tolist():
            shown[at] = catalog.readable(keys[at]) is not None
        places = table.places_at(rows)
        shown = shown[: 1 + int((places["length"] * shown).cumsum().searchsorted(most_bytes))]
        wanted, places = list(compress(keys, flags := shown.tolist())), places[: len(shown)][shown]
        read = partial(read_contents, context.env.disk, self._slice.folder, context.cipher, wanted, places)
        found = iter(self._slice.read(lambda _: read(), b""))
        return [next(found) if is_shown else None for is_shown in flags]

    def get_id(self, key: bytes) -> str:
        """Of an item that is alive or will be rebuilt."""
        if key in self.catalog.hidden and key not in self.catalog.recipes:
            raise KeyError("the item is dead")
        return self._slice.read(self._slice.segment_store.get_id, key)

    def stored_bytes(self, key: bytes) -> int:
        return self._slice.stored_bytes(key)

    def guests(self) -> set[bytes]:
        return self._slice.guests()

    def tagged(self, tag: bytes) -> list[bytes]:
        """The keys of the living items that carry one of the tags of traces.py."""
        return self._slice.index.tagged(tag)

    def suggest(self, prefix: str, count: int) -> list[tuple[str, int]]:
        phrases = self._slice.phrases
        if not (theirs := self._guest_phrases()):
            return phrases.top(prefix, count)
        deeper = sum(caseless(phrase).startswith(caseless(prefix)) for phrase in theirs)
        ours = [(phrase, times - theirs[phrase]) for phrase, times in phrases.top(prefix, count + deeper)]
        return sorted((each for each in ours if each[1]), key=lambda each: (-each[1], caseless(each[0])))[:count]

    def count_phrases(self, phrases: list[str]) -> list[int]:
        theirs = self._guest_phrases()
        return [self._slice.phrases.counts.get(phrase, 0) - theirs[phrase] for phrase in phrases]

    def _guest_phrases(self) -> Counter[str]:
        return Counter(phrase for key in self.guests() for phrase in self._slice.phrases.by_record.get(key, ()))
