"""Many index frames as columns: the form in which a start or a copy takes them, with no object for any record."""

from collections.abc import Iterator, Sequence
from itertools import accumulate
from typing import Any, Literal

import numpy as np
from msgspec.structs import fields as fields_of
from numpy.typing import NDArray

from efface.engine.heads import Heads, Mask, Rows, keys_in, words_of
from efface.engine.index.kernel import lib, u8, u32, u64
from efface.engine.storage.cipher import Messages
from efface.engine.storage.index_frames import IndexFrame

Number = Literal["seqno", "version", "dim", "model", "parser", "traces"]
Bytes = Literal["key", "locators", "codes", "words", "tags", "detail", "values"]

_FIELDS = fields_of(IndexFrame)
_PLACES = {field.name: place for place, field in enumerate(_FIELDS)}
_OF_BYTES = sum(1 << place for place, field in enumerate(_FIELDS) if field.type is bytes)
_IS_BYTES = np.array([field.type is bytes for field in _FIELDS], np.uint64)
_LEAST_FIELDS = sum(field.required for field in _FIELDS)


class FrameColumns:
    """A frame that is bad has zeros and no bytes in every column."""

    __slots__ = ("_fields", "_plain")

    def __init__(self, plain: bytes | bytearray, fields: NDArray[np.uint64]) -> None:
        self._plain, self._fields = plain, fields

    @classmethod
    def of(cls, opened: Messages) -> "FrameColumns":
        (plain, starts, sizes), width = opened, len(_FIELDS)
        fields = np.zeros((len(sizes), width), np.uint64)
        lib.split_arrays(u8(plain), u32(starts), u32(sizes), len(sizes), _LEAST_FIELDS, width, _OF_BYTES, u64(fields))
        return cls(plain, fields)

    @classmethod
    def concatenated(cls, parts: Sequence["FrameColumns"]) -> "FrameColumns":
        starts = accumulate((len(part._plain) for part in parts), initial=0)
        fields = [part._fields + start * _IS_BYTES for part, start in zip(parts, starts, strict=False)]
        return cls(b"".join([part._plain for part in parts]), np.concatenate(fields))

    @property
    def nbytes(self) -> int:
        return len(self._plain)

    def __len__(self) -> int:
        return len(self._fields)

    def take(self, places: Rows) -> "FrameColumns":
        return FrameColumns(self._plain, self._fields.take(places, axis=0))

    def numbers(self, name: Number) -> NDArray[np.uint64]:
        return self._fields[:, _PLACES[name]]

    def sizes(self, name: Bytes) -> NDArray[np.uint32]:
        return self._fields.view(np.uint32)[:, 2 * _PLACES[name] + 1]

    def joined(self, name: Bytes) -> bytearray:
        if joined := bytearray(int(self.sizes(name).sum())):
            lib.join_field(u8(self._plain), u64(self._fields) + _PLACES[name], len(self), len(_FIELDS), u8(joined))
        return joined

    def each(self, name: Bytes) -> Iterator[tuple[int, bytes]]:
        """Those that are not empty, with their places."""
        places = self.sizes(name).nonzero()[0]
        for place, field in zip(places.tolist(), self._fields[places, _PLACES[name]].tolist(), strict=True):
            size, start = divmod(field, 1 << 32)
            yield place, bytes(self._plain[start : start + size])

    def are_of(self, heads: Heads) -> Mask:
        """Whether each names the key and the seqno of its head, and has a locator for each of its chunks."""
        keys: NDArray[Any] = heads.keys
        fits: Mask = (self.sizes("key") == keys.itemsize) & (self.numbers("seqno") == heads.fields["seqno"])
        fits &= self.sizes("locators") == 4 * heads.fields["chunks"]
        frames, keys = (self, keys) if fits.all() else (self.take(fits.nonzero()[0]), keys[fits])
        differences = words_of(keys_in(frames.joined("key"))) ^ words_of(keys)
        fits[fits] = differences[:, 0] | differences[:, 1] == 0
        return fits
