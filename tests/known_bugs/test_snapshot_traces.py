"""What the snapshots' places keep of a person after her erasure."""

from efface.snapshots.format import content
from tests.known_bugs.marks import known_bug
from tests.set_up import need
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
