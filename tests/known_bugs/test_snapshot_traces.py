"""What the snapshots' places keep of a person after her erasure."""

import contextlib

from efface.bundle.stores.objects import ArchiveError
from efface.snapshots.format import content
from tests.known_bugs.marks import known_bug
from tests.set_up import need
from tests.snapshots.servers import set_versioning
from tests.snapshots.test_buckets import new_bucket
from tests.snapshots.world import World, subject


@known_bug("snapshot_pairs_digests")
async def test_no_snapshot_pairs_an_erased_person_with_her_records():
    async def her_rows():
        files = (await world.key_file()).files
        heads = [head for file in files for head in await content.read_heads(world.site.content, file)]
        indexes = [await content.read_index(world.site.content, file) for file in files]
        return [each for each in (*heads, *indexes) if subject("ada") in each.subjects]

    world = await World().open()
    world.record("hers", "ada")
    world.record("kept", "bob")
    await world.take(1)
    need(await her_rows(), "her record in the snapshot")
    need(await world.erase("ada") and list(await world.texts(1)) == ["kept"], "her erasure")
    assert not await her_rows()


@known_bug("versioning_turned_on_later")
async def test_a_bucket_whose_versioning_is_turned_on_later_keeps_no_old_version_of_an_erased_text(minio):
    bucket, store = await new_bucket(minio)
    world = await World(True, content=store).open()
    world.record("hers", "ada")
    await world.take(1)
    await set_versioning(bucket, "Enabled")
    need(not await bucket.old_version("a/"), "a bucket with no old version")
    with contextlib.suppress(ArchiveError):  # it may wait, if it has changed nothing
        await world.erase("ada")
    assert not await bucket.old_version("a/")
