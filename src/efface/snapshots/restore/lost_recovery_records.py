"""Whether the bundle still has every deletion and first subject that it was given (bundle/recovery_records.py)."""

from collections.abc import Sequence

from efface.base.tasks import paced, together
from efface.bundle.entries import unfolded
from efface.bundle.recovery_log.reading import Entries, entries_by_shard
from efface.bundle.recovery_records import (
    PARALLEL,
    RecoveryManifest,
    count_of,
    manifest_of,
    open_count,
    read_manifest,
    recovery_segment_of,
)
from efface.bundle.recovery_segments import open_recovery_segment
from efface.bundle.tail import Bundle
from efface.snapshots.folders.copies import Copy
from efface.snapshots.restore.remains import Remains


async def doubt_of_recovery_records(remains: Remains, copies: Sequence[Copy] | None) -> str:
    """`copies` are those in the folders, or None if the restore is from a snapshot alone."""
    async for shard, entries in entries_by_shard(remains.places, remains.state.bundle.manifests):
        if lack := await _lack(remains.places[0], shard, entries, copies):
            return (
                f"{remains.log.store.place} has lost facts of shard {shard} ({lack}), so deleted records may come"
                " back, and an erasure may miss a record that is written again"
            )
    return ""


async def _lack(bundle: Bundle, shard: int, entries: Entries, copies: Sequence[Copy] | None) -> str:
    lost = set[bytes]()

    async def read() -> RecoveryManifest | None:
        return (await read_manifest(bundle, shard, bundle.store.get))[0]

    async def check(manifest: RecoveryManifest, key: bytes) -> None:
        if (
            open_recovery_segment(key, manifest.checked(key, await bundle.store.get(recovery_segment_of(shard, key))))
            is None
        ):
            lost.add(key)

    count = open_count(bundle, shard, await bundle.store.get(count_of(shard)))
    if manifest := await read():
        async for some in paced(manifest.recovery_segments, PARALLEL):
            await together(*(check(manifest, key) for key in some))
    if not (manifest := await read() if lost else manifest):  # a cluster that runs on may have replaced them
        return f"{manifest_of(shard)} is missing or damaged"
    if manifest.count < count:
        return f"{manifest_of(shard)} is an old copy"
    if not (await unfolded(entries, manifest)).is_whole:
        return "its recovery log lacks an entry, or has a damaged one"
    if lost := lost.intersection(manifest.recovery_segments):
        return f"{recovery_segment_of(shard, min(lost))} is missing or damaged"
    if manifest.has_gap:
        return "its nodes had not saved all again"
    # A marker is forgotten only once every snapshot has its deletion. So only old folders can need those recovery
    # records.
    if manifest.lacks_forgotten and copies is not None:
        is_shown = any(_shows_forgotten(copy, manifest.forgotten_by) for copy in copies if copy.shard == shard)
        return "" if is_shown else "its nodes could not save all again, and no whole copy makes up for that"
    return ""


def _shows_forgotten(copy: Copy, position: int) -> bool:
    """Whether it tells which records of older copies were forgotten by then (folders/lives.py)."""
    state = copy.state
    return copy.testifies and state.losses.went_back_at(copy.shard) < position <= state.position
