"""Tells a bundle from a copy of it: the original's tail is the very object that was written, where it was written.

A copy is a later write, also when it is put back in the original's place. If it keeps the times of what it copies, its
tail was made after it was modified. If it does not, they differ from the times that the tail has recorded, or the
tail was modified after its folder last saw a swap.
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
    times, latest, tail = await _read(bundle)
    if _is_later_write(tail, times) or (tail and latest and _is_behind(tail, latest)):
        return False
    if not (tail and (home := tail.home)):
        if tail and tail.is_incoming:  # the log has yet to learn of this place, which the old one names
            return True
        is_younger_than_log = bool(tail and tail.writer) and times.place_made_ns > last_entry_ms * 10**6
        return not is_younger_than_log and _may_name(setting, store.place)
    return _is_same(home, await store.identity())


async def tail_if_copied(bundle: Bundle, position: int) -> Tail | None:
    """For a node's start, which must get by on a file system whose inode numbers change with each mount.

    A tail that is behind the note hides nothing from a node whose log, at `position`, is not. Nor does one that was
    written after the note, as when the log has forked.
    """
    times, latest, tail = await _read(bundle)
    if not tail or _is_later_write(tail, times):
        return tail
    if not (then := tail.home):
        return None
    lacks_noted = latest and _is_behind(tail, latest) and position < latest.position
    if lacks_noted and then.at_ns < (await bundle.store.times(LATEST)).modified_ns:
        return tail
    now = await bundle.store.identity()
    is_new_folder = not _has_same_inodes(then, now) and times.place_made_ns > times.modified_ns  # of hard links
    is_clone = tail.writer and not _has_same_name(then, now) and not _is_same(then, now)
    has_new_anchor = then.anchored_ns and now.anchored_ns not in (0, then.anchored_ns)  # a lost one may have expired
    lacks_swaps = len(now.inodes) < len(then.inodes)  # some backups leave empty folders out
    return tail if is_new_folder or is_clone or has_new_anchor or lacks_swaps else None


async def is_in_place(bundle: Bundle, tail: Tail) -> bool:
    """Whether the tail says that it was written where it lies now."""
    return bool(tail.home and _has_same_name(tail.home, await bundle.store.identity()))


async def _read(bundle: Bundle) -> tuple[Times, Tail | None, Tail | None]:
    """The tail comes last, since a living cluster may replace it."""
    times = await bundle.store.times(TAIL) if await bundle.store.get(TAIL) else Times()
    return times, await _latest(bundle), await bundle.read()


def _is_later_write(tail: Tail | None, times: Times) -> bool:
    """A file system that keeps no times of folders shows no swap after `at_ns`."""
    if times.made_ns > times.modified_ns:
        return True
    at_ns = tail.home.at_ns if tail and tail.home else 0
    return bool(at_ns) and (at_ns < times.swapped_ns < times.modified_ns or times.modified_ns > at_ns + LANDS_WITHIN_NS)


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
    is_alike = _has_same_inodes(then, now) and then.anchored_ns in (0, now.anchored_ns)
    return is_alike and (_has_same_name(then, now) or is_renamed)


def _has_same_inodes(then: Identity, now: Identity) -> bool:
    return then.inodes == now.inodes[: len(then.inodes)]


def _has_same_name(then: Identity, now: Identity) -> bool:
    return then.place == now.place or then.path == now.path != ""


def _may_name(setting: str, place: str) -> bool:
    end = tuple(part for part in PurePath(os.path.normpath(setting)).parts if part != "..")
    return not end or any(PurePath(path).parts[-len(end) :] == end for path in (place, os.path.realpath(place)))
