import itertools
from unittest.mock import patch

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from efface.base.errors import Unavailable
from efface.base.items import Head, Item, Kind
from efface.bundle.stores.objects import ArchiveError, Full
from efface.engine.catalog import WATERMARK_KEY
from efface.snapshots.archive import Archive
from efface.snapshots.bundle import content_folder, last_part, write
from efface.snapshots.format.keytree import KeyTree
from efface.snapshots.take import saving
from tests.snapshots.test_keytree import earlier_tree
from tests.snapshots.world import OPERATOR, SECRET, SLICE, World, subject

both_modes = pytest.mark.parametrize("plain", [False, True], ids=["encrypted", "plain"])


async def filled(plain=False, records=40):
    world = await World(plain).open()
    for n in range(records):
        world.record(f"r{n}", f"u{n // 2}")
    world.summary("s-all", "r0", "r2", "r4")
    world.summary("s-other", "r2", "r4")
    await world.take(1)
    return world


@both_modes
async def test_each_snapshot_shows_its_own_moment_and_writes_only_what_changed(plain):
    world = await filled(plain)
    first, world.fetched = list(world.live.values()), 0
    world.record("r5", "u2", text="edited")
    world.record("new", "u50")
    await world.take(2)
    await world.take(3)
    assert world.fetched == 2
    assert await world.items(1) == first
    assert sorted(await world.items(3), key=repr) == sorted(world.live.values(), key=repr)
    assert world.site.content.holds("text of r7.") == plain


@both_modes
async def test_an_old_copy_with_the_current_bundle_restores_everyone_but_the_erased(plain):
    world = await filled(plain)
    expected, old_copy = await world.texts(1), world.site.content.copy()
    assert await world.erase("u0") == {subject("u0"): 3}
    assert (world.site.content.objects == old_copy.objects) != plain
    head, _ = await world.site.head()
    assert head.secret(OPERATOR) == SECRET
    restored = await World(plain, old_copy, world.site.bundle.copy()).open(create=False)
    del expected["r0"], expected["r1"]
    assert await restored.texts(1) == expected | {"s-all": []}
    assert sum(item.head.purged for item in await restored.items(1)) == 3
    for text in ("text of r0.", "text of r1.", "summary of r0"):
        assert not world.site.content.holds(text)


@both_modes
async def test_an_erasure_reaches_old_versions_through_a_subject_added_later(plain):
    world = await filled(plain)
    world.record("r0", "u0", "late", text="second version")
    world.summary("s-all", "r2", "r4")
    await world.take(2)
    world.purge("r0")
    assert await world.leftovers("late") == 3
    assert await world.erase("late") == {subject("late"): 3}
    first, second = await world.texts(1), await world.texts(2)
    assert ("r0" in first, "r0" in second, "r1" in first) == (False, False, True)
    assert (first["s-all"], second["s-all"]) == ([], ["summary of r2 r4."])


@both_modes
async def test_the_id_of_an_artifact_goes_when_it_is_not_to_be_rebuilt(plain):
    world = await filled(plain)
    world.summary("s-no-recipe", "r0", "r9", recipe="")
    world.summary("s-orphan", "r0")
    await world.take(2)
    world.purge("r0", "r1", "s-orphan")
    await world.erase("u0")
    assert not {"s-no-recipe", "s-orphan"} & (await world.texts(2)).keys()
    assert not world.site.content.holds("s-orphan")


@both_modes
async def test_an_artifact_whose_source_is_in_no_file_goes_with_any_erasure_and_is_saved_anew(plain):
    world = await filled(plain)
    world.record("unsaved", "someone")
    world.summary("s-all", "r6", "unsaved")
    source = world.live.pop("unsaved")
    await world.take(2)
    assert await world.leftovers("nobody") == 1
    await world.erase("nobody")
    assert (await world.texts(2))["s-all"] == [] and not world.site.content.holds("summary of r6")
    assert (await world.texts(2))["s-other"] == ["summary of r2 r4."]
    world.live["unsaved"] = source
    await world.take(3)
    assert (await world.texts(3))["s-all"] == ["summary of r6 unsaved."]


@both_modes
async def test_a_new_snapshot_reuses_no_content_of_what_has_died_under_the_same_seqno(plain):
    world = await filled(plain)
    world.purge("s-all")
    await world.take(2)
    assert "s-all" not in await world.texts(2)


async def test_a_watermark_that_rises_during_a_snapshot_comes_with_the_jobs_before_it():
    def condense():
        world.summary("nightly", "r9")
        world.live["mark"] = Item(Head(WATERMARK_KEY, Kind.WATERMARK, 1001, 10), None)

    world = await filled()
    world.live["mark"], world.meanwhile = Item(Head(WATERMARK_KEY, Kind.WATERMARK, 1000, 5), None), [condense]
    await world.take(2)
    assert "nightly" in await world.texts(2)


@both_modes
async def test_every_key_and_subject_is_found_in_many_files_of_any_age(plain, monkeypatch):
    monkeypatch.setattr(saving, "FILE_BYTES", 2000)
    world = await World(plain).open()
    for n in range(1000):
        world.record(f"r{n}", f"u{n % 500}")
    await world.take(1)
    for number, count in ((2, 20), (3, 300), (4, 20)):
        for n in range(count):
            world.record(f"r{n}", f"u{n}", f"late{n}", text=f"edit {number}")
        await world.take(number)
    await world.retain(1, 2, 4)
    for n in range(0, 500, 7):
        world.purge(f"r{n}")
        await world.erase(f"late{n}" if n < 300 else f"u{n}")
    gone = {f"r{n}" for n in range(0, 500, 7)} | {f"r{n + 500}" for n in range(301, 500, 7)}
    for number in (1, 2, 4):
        assert (await world.texts(number)).keys() == world.live.keys() - gone
    assert set(world.site.content.objects) == set((await world.key_file()).objects)


@both_modes
async def test_no_file_of_an_earlier_release_outlasts_that_releases_snapshots(plain):
    with patch.object(KeyTree, "new", earlier_tree):
        world = await filled(plain)
    keys = await world.key_file()
    await world.take(2)
    await world.retain(2)
    assert not world.site.content.objects.keys() & set(keys.objects) and len(await world.texts(2)) == 42


@both_modes
async def test_a_slice_with_the_directory_of_an_earlier_release_is_purged(plain):
    world = await filled(plain)
    async with world.task() as section:
        keys, name = await section.key_file(SLICE.tenant), section.turn.new_name(section.folder_of(SLICE.tenant))
        ref = section.slices[SLICE.tenant]
        section.slices[SLICE.tenant] = replace(ref, content=[*ref.content, last_part(name)])
        del world.site.bundle.objects[ref.name]
        await write(world.site.bundle, ref, (keys.files, keys.views, (name, b"k" * 32, [], [0, 5])))
        await world.site.content.put(name, b"pages")
    assert await world.erase("u0") == {subject("u0"): 3}
    await world.open()
    assert name not in world.site.content.objects and len(await world.texts(1)) == 40 and not world.losses


async def test_verification_finds_bytes_and_files_that_the_purge_left():
    world = await filled(plain=True)
    before = dict(world.site.content.objects)
    await world.erase("u0")
    world.site.content.objects.update(before)
    assert await world.leftovers("u0") == 3
    await world.erase("u0")
    world.site.content.objects[
        world.archive.next_turn().new_name(content_folder(world.archive.catalog.archive, SLICE))
    ] = b"text of r0."
    assert await world.leftovers("u0") == 1
    await world.open()
    assert await world.leftovers("u0") == 0


@pytest.mark.parametrize(("plain", "name"), [(False, "notes.txt"), (False, ".DS_Store"), (True, ".DS_Store")])
async def test_a_foreign_file_that_can_hold_no_text_is_no_leftover(plain, name):
    world = await filled(plain)
    name = f"{content_folder(world.archive.catalog.archive, SLICE)}/{name}"
    await world.site.content.put(name, b"x")
    await world.erase("u0")
    async with world.task() as section:
        await section.drop_slice(SLICE.tenant)
    assert await world.leftovers() == 0
    assert name in world.site.content.objects


async def test_a_foreign_file_among_plain_ones_holds_up_verification_and_its_folder_is_named():
    world = await filled(plain=True)
    folder = content_folder(world.archive.catalog.archive, SLICE)
    await world.site.content.put(f"{folder}/copy", b"text of r0.")
    with pytest.raises(ArchiveError, match=f"{folder} holds a file that efface did not write"):
        await world.erase("u0")
    await world.site.content.delete([f"{folder}/copy"])
    assert await world.leftovers("u0") == 0


async def test_a_tenant_leaves_without_any_content_being_read_or_written():
    world = await filled()
    assert await world.leftovers() == 2
    world.site.content.get = world.site.content.replace = None
    async with world.task() as section:
        await section.drop_slice(SLICE.tenant)
    assert (world.site.content.objects, list(world.site.bundle.objects)) == ({}, ["head"])


async def test_retention_keeps_what_later_snapshots_share_and_drops_the_rest():
    world = await filled(plain=True)
    world.summary("s-all", "r6")
    world.summary("s-other", "r7")
    await world.take(2)
    expected = await world.texts(2)
    await world.retain(2)
    assert await world.texts(2) == expected
    assert not world.site.content.holds("summary of r0")
    await world.retain()
    assert (world.site.content.objects, list(world.site.bundle.objects)) == ({}, ["head"])


async def test_files_and_keys_stay_few_over_many_snapshots_and_erasures():
    world = await filled(records=600)
    for number in range(2, 80):
        world.record(f"day{number}", "someone")
        world.purge(f"r{6 * number}", f"r{6 * number + 1}")
        await world.erase(f"u{3 * number}")
        await world.take(number)
        await world.retain(number)
    files = (await world.key_file()).files
    assert len(files) <= saving.SMALL_FILES_MAX + 1
    assert sum(len(file.tree.nodes) for file in files) < 130
    assert (await world.texts(79)).keys() == {name for name, item in world.live.items() if item.body}


@both_modes
@pytest.mark.parametrize("failing", ["content", "bundle"])
async def test_a_crash_at_any_step_loses_no_bystander_and_keeps_nothing_erased(plain, failing):
    for steps in itertools.count():
        world = await filled(plain)
        expected = await world.texts(1)
        world.record("r9", "u4", text="edited")
        getattr(world.site, failing).changes_left = steps
        try:
            await world.take(2)
            await world.erase("u0")
            await world.retain(1)
            crashed = False
        except ArchiveError:
            crashed = True
        getattr(world.site, failing).changes_left = float("inf")
        await world.open(create=False)
        assert (await world.texts(1))["r2"] == expected["r2"]
        await world.erase("u0")
        del expected["r0"], expected["r1"]
        assert await world.texts(1) == expected | {"s-all": []}
        assert len(world.site.bundle.objects) == 3
        if not crashed:
            break
    assert steps > 1


async def test_a_replaced_writer_cannot_bring_keys_back():
    world = await filled()
    stale = world.archive
    await (await world.open()).erase("u0")
    with pytest.raises(ArchiveError, match="taken over"):
        await stale.commit()
    assert "r0" not in await world.texts(1)


async def test_a_restored_cluster_shuts_out_the_old_one():
    world = await filled()
    await Archive.open(world.site, b"n" * 32, SECRET, create=False)
    with pytest.raises(ArchiveError, match="restored cluster"):
        await world.open()


async def test_the_bundle_opens_only_with_the_right_keys():
    world = await filled()
    head, _ = await world.site.head()
    with pytest.raises(ArchiveError, match="does not open"):
        head.secret(X25519PrivateKey.generate())
    with pytest.raises(ArchiveError, match="another key"):
        head.catalog(b"x" * 32)


@pytest.mark.parametrize(
    ("place", "failure", "is_last"),
    [("/folder", Full, True), ("/folder", ArchiveError, False), ("s3://bucket", Full, False)],
)
async def test_a_closed_turn_names_its_last_head_only_if_no_write_can_still_land(place, failure, is_last):
    world = await World().open()
    archive, version = world.archive, world.archive.catalog.version
    world.site.bundle.place = place
    with patch.object(world.site.bundle, "swap", side_effect=failure("refused")), pytest.raises(failure):
        await archive.commit()
    assert archive.close() == (version if is_last else None)


async def test_a_closed_turn_commits_no_more():
    archive = (await World().open()).archive
    assert archive.close() == archive.catalog.version
    with pytest.raises(Unavailable):
        await archive.commit()
