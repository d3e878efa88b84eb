"""The posts that have replaced an artifact, as the bundle's recovery records have them.

Old folders may lack such a post.
"""

from collections.abc import Iterable

from efface.base.tasks import paced, together
from efface.bundle.entries import unfolded
from efface.bundle.recovery_log.reading import Entries, entries_by_shard
from efface.bundle.recovery_records import (
    PARALLEL,
    Did,
    RecoveryManifest,
    RecoveryRecords,
    read_manifest,
    recovery_segment_of,
)
from efface.bundle.recovery_segments import open_recovery_segment, recovery_records_in
from efface.bundle.tail import Bundle


async def last_posts(places: list[Bundle], shards: Iterable[int]) -> dict[int, dict[bytes, int]]:
    """Their seqnos, by shard and artifact's key. The restore has already said if any recovery records are lost."""
    return {shard: await _of_shard(places[0], shard, its) async for shard, its in entries_by_shard(places, shards)}


async def _of_shard(bundle: Bundle, shard: int, entries: Entries) -> dict[bytes, int]:
    manifest = (await read_manifest(bundle, shard, bundle.store.get))[0] or RecoveryManifest()
    posts = dict[bytes, int]()

    def note(recovery_records: RecoveryRecords) -> None:
        for recovery_record in (
            recovery_record
            for some in recovery_records.values()
            for recovery_record in some
            if recovery_record.did is Did.REPLACE_ARTIFACT
        ):
            posts[recovery_record.key] = max(recovery_record.order[0], posts.get(recovery_record.key, 0))

    async def read(key: bytes) -> None:
        if (
            rows := open_recovery_segment(
                key, manifest.checked(key, await bundle.store.get(recovery_segment_of(shard, key)))
            )
        ) is not None:
            note(recovery_records_in(rows[rows["did"] == Did.REPLACE_ARTIFACT]))

    for recovery_records in (
        manifest.recent,
        *(each.recovery_records for each in (await unfolded(entries, manifest)).changes),
    ):
        note(recovery_records)
    async for some in paced(manifest.recovery_segments, PARALLEL):
        await together(*map(read, some))
    return posts
