"""Reads many records' bodies at once. Neighbours share a read, and no slot is opened: the caller has the heads."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from efface.base.disk import Disk
from efface.base.items import Head, Packed, encode_body
from efface.engine.storage.cipher import Cipher
from efface.engine.storage.frames import Block, unpack_body, unpack_contents
from efface.engine.storage.layout import segment_name

_GAP_BYTES = 4096  # quicker to read than to skip


def read_packed(
    disk: Disk, folder: str, cipher: Cipher, heads: Sequence[Head], places: NDArray[np.void]
) -> list[Packed]:
    """Of items that have a body. Raises Corrupt."""
    frames = zip(heads, _read_frames(disk, folder, places), strict=True)
    return [Packed(head, encode_body(unpack_body(frame, cipher, head))) for head, frame in frames]


def read_contents(
    disk: Disk, folder: str, cipher: Cipher, keys: list[bytes], places: NDArray[np.void]
) -> Sequence[Block]:
    """Of items that have a body. Raises Corrupt."""
    return unpack_contents(_read_frames(disk, folder, places), cipher, keys)


def _read_frames(disk: Disk, folder: str, places: NDArray[np.void]) -> list[bytes]:
    if not len(places):
        return []
    segments, starts = places["segment"], places["offset"].astype(np.int64)
    ends = starts + places["length"]
    gaps = starts[1:] - ends[:-1]
    begins_run = np.append(True, (segments[1:] != segments[:-1]) | (gaps < 0) | (gaps > _GAP_BYTES))
    firsts, runs = begins_run.nonzero()[0], begins_run.cumsum() - 1
    bases, of_runs = starts[firsts], segments[firsts].tolist()
    lengths = ends[np.append(firsts[1:], len(places)) - 1] - bases
    paths = {segment: f"{folder}/{segment_name(segment)}" for segment in set(of_runs)}
    for segment, start, length in zip(of_runs, bases.tolist(), lengths.tolist(), strict=True) if of_runs[1:] else ():
        disk.prefetch(paths[segment], [(start, start + length)])
    data = list(map(disk.read, map(paths.__getitem__, of_runs), bases.tolist(), lengths.tolist()))
    spans = zip(runs.tolist(), (starts - bases[runs]).tolist(), (ends - bases[runs]).tolist(), strict=True)
    return [data[run][start:end] for run, start, end in spans]
