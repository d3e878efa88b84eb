"""One contract, for the folder, real S3 servers and the fake that the other tests use."""

import asyncio
import errno
import itertools
import os
import secrets
from concurrent.futures import ProcessPoolExecutor
from multiprocessing import get_context
from pathlib import Path

import pytest

from efface.base.config.settings import ConfigError, parse_settings
from efface.bundle.stores.folder import FolderStore
from efface.bundle.stores.objects import ArchiveError, Conflict, TakenOver
from efface.bundle.stores.s3 import BucketStore
from efface.bundle.stores.versions import Bucket
from tests.fakes.objects import MemoryStore
from tests.skips import may_not
from tests.snapshots.servers import SERVERS
from tests.snapshots.world import World


@pytest.fixture(params=["memory", "folder", *SERVERS, *(f"{server}, skewed" for server in SERVERS)])
def connect(request, tmp_path, monkeypatch):
    """Makes another client of the same store with each call."""
    if (server := request.param.removesuffix(", skewed")) in SERVERS:
        monkeypatch.setattr(Bucket, "is_skewed", server != request.param)
        environment, run = request.getfixturevalue(server), secrets.token_hex(4)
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


async def test_a_conditional_read_shows_each_change(connect):
    store = connect()
    await store.swap("tail", b"first", None)
    first = await store.get("tail")
    again = await store.reread("tail", first)
    assert again is first if isinstance(store, BucketStore) else again == first
    await connect().swap("tail", b"second", first.tag)
    assert await store.reread("tail", first) == await store.get("tail") != first
    await store.delete(["tail"])
    assert await store.reread("tail", first) is None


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


async def test_a_swap_needs_the_present_tag_and_no_claim(connect):
    store = connect()
    first = await store.swap("tail", b"first", None)
    second = await connect().swap("tail", b"second", first)
    for stale in (first, None):
        with pytest.raises(Conflict):
            await store.swap("tail", b"late", stale)
    assert await store.get("tail") == (b"second", second)
    await store.delete(["tail"])
    with pytest.raises(Conflict):
        await store.swap("tail", b"back from the dead", second)
    assert await store.get("tail") is None


async def test_writes_go_on_after_refusals(connect):
    """MinIO closes the connection after each one."""
    store = connect()
    tag = await store.swap("tail", b"", None)
    for number in range(30):
        await connect().claim()
        with pytest.raises(Conflict):
            await store.swap("tail", bytes(100_000), None)
        tag = await store.swap("tail", b"%d" % number, tag)


def count_up(root, times):
    async def run():
        store, won = FolderStore(root), []
        while len(won) < times:
            stored = await store.get("count")
            try:
                await store.swap("count", b"%d" % (int(stored.data) + 1), stored.tag)
                won.append(int(stored.data))
            except Conflict:
                pass
        return won

    return asyncio.run(run())


def test_processes_that_share_a_folder_never_both_win(tmp_path):
    (tmp_path / "count").write_text("0")
    with ProcessPoolExecutor(4, get_context("spawn"), exec, (f"import sys; sys.path.append({os.getcwd()!r})",)) as pool:
        won = [number for some in pool.map(count_up, [tmp_path] * 4, [100] * 4) for number in some]
    assert sorted(won) == list(range(400))


async def test_a_swap_that_freezes_after_it_has_compared_loses(tmp_path, monkeypatch):
    store, publish = FolderStore(tmp_path), FolderStore._publish
    tag = await store.swap("tail", b"first", None)

    def thaw_after_a_rival(*arguments):
        monkeypatch.undo()
        asyncio.run(FolderStore(tmp_path).swap("tail", b"rival", tag))
        publish(*arguments)

    monkeypatch.setattr(FolderStore, "_publish", thaw_after_a_rival)
    with pytest.raises(Conflict):
        await store.swap("tail", b"frozen", tag)
    assert [path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()] == [b"rival"]


async def test_a_swap_leaves_an_empty_mount_point_empty(tmp_path):
    with pytest.raises(Conflict):
        await FolderStore(tmp_path / "bundle").swap("tail", b"", "a tag from when it was mounted")
    assert not list(tmp_path.iterdir())


async def write_in_every_way(root):
    store = FolderStore(root)
    await store.claim()
    await store.put("keys/1", b"")
    await (await store.claim_part("shard-1")).put("content/a/1", b"")
    await store.swap("tail", b"", None)
    return [path.stat() for path in root.rglob("*")]


@pytest.mark.skipif(os.geteuid() != 0, reason=may_not("write as another"))
async def test_what_root_writes_belongs_to_the_owner_of_the_folder(tmp_path):
    os.chown(tmp_path, 4321, 8765)
    assert {(made.st_uid, made.st_gid) for made in await write_in_every_way(tmp_path)} == {(4321, 8765)}


@pytest.mark.parametrize(("mode", "inside"), [(0o755, {0o700, 0o600}), (0o770, {0o770, 0o660})])
async def test_files_are_open_to_a_group_only_if_it_may_write_to_the_folder(tmp_path, mode, inside):
    tmp_path.chmod(mode)
    assert {made.st_mode & 0o777 for made in await write_in_every_way(tmp_path)} == inside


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


async def test_a_claim_removes_drafts_and_none_of_the_operators_files(tmp_path):
    theirs = [tmp_path / "drafts" / name for name in ("2024/plan.txt", "7", "notes.txt")]
    left_by_earlier_release = tmp_path / "drafts" / "3" / f"{'a' * 16}-{'b' * 16}"
    for path in (*theirs, left_by_earlier_release):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("text")
    for _ in range(2):
        await FolderStore(tmp_path).claim()
    assert {path for path in tmp_path.rglob("*") if path.is_file()} == set(theirs)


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


async def test_a_claim_of_a_folder_stops_an_earlier_writer_that_is_discarding(tmp_path):
    earlier, later = FolderStore(tmp_path), FolderStore(tmp_path)
    await earlier.claim()
    for name in "keys/1", "keys/2":
        await earlier.put(name, name.encode())
    await earlier.discard(["keys/1", "keys/absent", "absent/1"])
    assert [path.read_bytes() for path in tmp_path.rglob("*") if path.is_file()] == [b"keys/2"]
    await later.claim()
    with pytest.raises(TakenOver):
        await earlier.discard(["keys/2"])
    assert await later.names("keys") == ["keys/2"]


@pytest.mark.parametrize("code", [errno.ESTALE, errno.ENOENT])
async def test_a_file_that_another_machine_replaces_during_a_read_is_opened_again(tmp_path, monkeypatch, code):
    monkeypatch.setattr(FolderStore, "_is_on_own_disk", False)

    def open_once_in_vain(path, *arguments):
        if next(turns) % 2 == 0:
            raise OSError(code, os.strerror(code))
        return real_open(path, *arguments)

    await (store := FolderStore(tmp_path)).swap("tail", b"latest", None)
    turns, real_open = itertools.count(), Path.open
    monkeypatch.setattr(Path, "open", open_once_in_vain)
    assert (await store.get("tail")).data == b"latest"
    assert await store.get_range("tail", 1, 3) == b"at"
    assert (await store.times("tail")).modified_ns
