"""Tells a bundle from a copy of it: the original's tail is the very object that was written, where it was written.

A copy is a later write, also when it is put back in the original's place. If it keeps the times of what it copies, its
tail was made after it was modified. If it does not, they differ from the times that the tail has recorded.
A tail that is put back alone is behind the note of its successors.
"""

import os
from pathlib import PurePath

from efface.bundle.copies import Damaged
from efface.bundle.stores.objects import Identity, Times
from efface.bundle.tail import LATEST, TAIL, Bundle, Tail

LANDS_WITHIN_NS = 16 * 60 * 10**9  # S3 takes a request for 15 minutes by its own clock


async def is_original(bundle: Bundle, setting: str, last_entry_ms: int) -> bool:
    """Earlier releases recorded only `bundle_path`, which may be relative to a lost folder, and their log's times."""
    store = bundle.store
    times = await store.times(TAIL) if await store.get(TAIL) else Times()
    latest = await _latest(bundle)
    tail = await bundle.read()  # last, since a living cluster may replace it
    if times.made_ns > times.modified_ns or (tail and latest and _is_behind(tail, latest)):
        return False
    if not (tail and (home := tail.home)):
        if tail and tail.is_incoming:  # the log has yet to learn of this place, which the old one names
            return True
        is_younger_than_log = bool(tail and tail.writer) and times.place_made_ns > last_entry_ms * 10**6
        return not is_younger_than_log and _may_name(setting, store.place)
    if home.at_ns and times.modified_ns > home.at_ns + LANDS_WITHIN_NS:
        return False
    return _is_same(home, await store.identity())


async def _latest(bundle: Bundle) -> Tail | None:
    try:
        return await bundle.read(LATEST)
    except Damaged:
        return None


def _is_behind(tail: Tail, note: Tail) -> bool:
    return tail.origin == note.origin and (tail.generation, tail.position) < (note.generation, note.position)


def _is_same(then: Identity, now: Identity) -> bool:
    """A first tail knows less of its place. A clone of a volume has all but the mount point of the original."""
    is_renamed = bool(then.inodes) and (then.device, then.mount) == (now.device, now.mount)
    is_alike = then.inodes == now.inodes[: len(then.inodes)] and then.anchored_ns in (0, now.anchored_ns)
    return is_alike and (then.place == now.place or then.path == now.path != "" or is_renamed)


def _may_name(setting: str, place: str) -> bool:
    end = tuple(part for part in PurePath(os.path.normpath(setting)).parts if part != "..")
    return not end or any(PurePath(path).parts[-len(end) :] == end for path in (place, os.path.realpath(place)))
