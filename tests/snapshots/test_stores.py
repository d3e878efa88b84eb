"""One contract, for the folder, a real S3 server and the fake that the other tests use."""

import secrets

import pytest

from efface.base.config.settings import ConfigError, parse_settings
from efface.bundle.stores.folder import FolderStore
from efface.bundle.stores.objects import ArchiveError, TakenOver
from efface.bundle.stores.s3 import BucketStore
from tests.fakes.objects import MemoryStore
from tests.snapshots.world import World


@pytest.fixture(params=["memory", "folder", "s3"])
def connect(request, tmp_path):
    """Makes another client of the same store with each call."""
    if request.param == "s3":
        environment, run = request.getfixturevalue("s3_environment"), secrets.token_hex(4)
        return lambda place="a": BucketStore(f"s3://efface/{run}/{place}", environment)
    places = {"a": {}, "b": {}}
    return lambda place="a": FolderStore(tmp_path / place) if request.param == "folder" else MemoryStore(places[place])


async def test_the_contract(connect):
    store = connect()
    assert (await store.get("x/1"), await store.names("x")) == (None, [])
    await store.claim()
    for name in ("x/1", "x/y/2", "xx/3"):
        await store.put(name, b"0123456789")
    assert sorted(await store.names("x")) == ["x/1", "x/y/2"]
    assert await store.get_range("x/1", 2, 5) == b"234"
    await store.replace("x/1", b"new", (await store.get("x/1")).tag)
    assert (await connect().get("x/1")).data == b"new"
    await store.delete(["x/1", "x/never"])
    assert await store.names("x") == ["x/y/2"]
    with pytest.raises(ArchiveError):
        await store.get_range("x/1", 0, 1)


async def test_a_later_writer_shuts_out_the_earlier(connect):
    store = connect()
    await store.claim()
    tag = await store.replace("head", b"first", None)
    later = connect()
    await later.claim()
    await later.replace("head", b"second", (await later.get("head")).tag)
    for stale_tag in (tag, None):
        with pytest.raises(TakenOver):
            await store.replace("head", b"late", stale_tag)
    assert (await later.get("head")).data == b"second"


async def test_a_part_of_a_folder_changes_hands_alone(tmp_path):
    store = FolderStore(tmp_path)
    first, other = await store.claim_part("shard-1"), await store.claim_part("shard-2")
    await store.claim()
    await first.put("a", b"")
    await store.claim_part("shard-1")
    await other.put("b", b"")
    with pytest.raises(TakenOver):
        await first.put("c", b"")
    assert [bool(await store.get(name)) for name in "abc"] == [True, True, False]


async def test_an_archive_is_saved_purged_and_read(connect):
    world = await World(True, connect("a"), connect("b")).open()
    world.record("kept", "u1")
    world.record("gone", "u2")
    await world.take(1)
    await world.erase("u2")
    assert await (await world.open()).texts(1) == {"kept": ["text of kept."]}


def test_a_bucket_is_never_tried_without_an_endpoint_and_credentials():
    with pytest.raises(ArchiveError, match="needs AWS_ENDPOINT_URL, AWS_SECRET_ACCESS_KEY"):
        BucketStore("s3://efface", {"AWS_ACCESS_KEY_ID": "key"})


async def test_a_folder_that_cannot_be_written_is_named(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(ArchiveError, match=f"cannot use {tmp_path}/file"):
        await FolderStore(tmp_path / "file" / "snapshots").claim()


@pytest.mark.parametrize(
    ("settings", "reason"),
    [
        ({"snapshot_dir": "gs://bucket"}, "a folder or s3://"),
        ({"snapshot_dir": "s3://bucket/a", "bundle_path": "s3://bucket/a/keys"}, "outside snapshot_dir"),
        ({"snapshot_dir": "/backup", "bundle_path": "/backup"}, "outside snapshot_dir"),
    ],
)
def test_bad_places_are_refused(settings, reason):
    with pytest.raises(ConfigError, match=reason):
        parse_settings(settings)
