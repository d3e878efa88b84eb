"""Undoes the changes of a slice that its shard has discarded (shard/replication/rollback.py).

The files keep a replaced version until the next purge, and no purge takes one before its replacement is committed.
"""

from collections.abc import Callable
from functools import partial

from efface.base.items import Item
from efface.base.tasks import paced
from efface.engine.slice import STEP_ITEMS, Slice
from efface.engine.storage.layout import Version

IsDiscarded = Callable[[int], bool]  # of a seqno
Undone = tuple[Slice, Version]


def discarded_keys(slice_: Slice, after: int, is_discarded: IsDiscarded) -> list[bytes]:
    """`after` is below every discarded seqno."""
    heads = slice_.catalog.heads
    keys = heads.keys_after(after) if heads.last_seqno > after else []
    return [key for key in keys if is_discarded(heads[key].seqno)]


async def roll_back(slice_: Slice, keys: list[bytes], is_discarded: IsDiscarded) -> None:
    """Each of these items gives way to the last version before it that is not discarded. One that had none stays.

    The artifacts that have died here only of a discarded version live again.
    """
    async with slice_.upkeep:
        catalog, versions = slice_.catalog, await _versions(slice_)
        has_changed = False
        async for some in paced(sorted(keys, key=catalog.artifact_keys.__contains__), STEP_ITEMS // 8):
            for key in some:
                kept = (read(slice_, each) for each in reversed(versions.get(key, ())) if not is_discarded(each.seqno))
                if earlier := next(filter(None, kept), None):
                    slice_.admit([earlier])
                    has_changed = True
        dead = [key for key in catalog.artifact_keys if not catalog.alive(key)] if has_changed else []
        async for some in paced(catalog.parents_first(dead), STEP_ITEMS // 8):
            for key in some:
                same = (read(slice_, v) for v in versions.get(key, ()) if v.seqno == catalog.heads[key].seqno)
                if living := next(filter(partial(_would_live, slice_), [slice_.stored(key), *same]), None):
                    slice_.admit([living])
        await slice_.sync()


async def discarded_versions(slice_: Slice, keys: list[bytes], is_discarded: IsDiscarded) -> list[Undone]:
    """The last discarded version of each item that has had no change since. `keys` have not been rolled back."""
    async with slice_.upkeep:
        heads, versions = slice_.catalog.heads, await _versions(slice_)
        last = {key: version for key, its in versions.items() for version in its if is_discarded(version.seqno)}
        undone = [one for key, one in last.items() if key not in heads or heads[key].seqno < one.seqno]
        undone += [slice_.read(slice_.segment_store.version_of, key) for key in keys]
        return [(slice_, version) for version in undone]


def read(slice_: Slice, version: Version) -> Item | None:
    """It has yet to meet the door. None if it is damaged."""
    return slice_.read(lambda _: slice_.segment_store.get_version(version), version.key)


def _would_live(slice_: Slice, artifact: Item | None) -> bool:
    return artifact is not None and not artifact.head.purged and slice_.is_better(artifact)


async def _versions(slice_: Slice) -> dict[bytes, list[Version]]:
    """Those that await a purge, by key, in the order in which they were stored."""
    found: dict[bytes, list[Version]] = {}
    with slice_.closing_on_failure():
        async for some in paced(slice_.segment_store.replaced_versions(), 16 * STEP_ITEMS):
            slice_.require_open()
            for version in some:
                found.setdefault(version.key, []).append(version)
    return found
