"""A bundle is told from its copies, wherever they lie and however they were made."""

import asyncio
import os
import secrets
import shutil
import subprocess
import time
from unittest.mock import AsyncMock, Mock, patch

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from efface.base.birth_times import birth_ns
from efface.base.config.layout import Credentials
from efface.bundle import backups, originals, succession
from efface.bundle.stores import folder
from efface.bundle.stores.folder import FolderStore
from efface.bundle.stores.objects import ANCHOR
from efface.bundle.stores.places import open_store
from efface.bundle.stores.s3 import BucketStore
from efface.bundle.tail import LATEST, TAIL, Bundle, Tail
from efface.cluster.bundling.provenance import accept_move
from efface.cluster.control import commands as c
from tests.set_up import need
from tests.skips import may_not
from tests.snapshots.servers import SERVERS

OPERATOR_KEY = X25519PrivateKey.generate().public_key().public_bytes_raw()


def bundle_in(store):
    return Bundle(store, "cluster", Credentials(bytes(32), bytes(32), bytes(32)), OPERATOR_KEY)


async def write(store):
    bundle = bundle_in(store)
    for _ in range(2):
        await bundle.swap(await bundle.read() or Tail("origin", 0, writer="n1"))


async def let_its_clock_pass(store, ns):
    while not await store.get("clock") or (await store.times("clock")).modified_ns <= ns:
        await store.delete(["clock"])
        await store.swap("clock", b"tick", None)
        await asyncio.sleep(0.01)


class Place:
    """A bundle in the default folder, of this release or of one whose tails had no home."""

    def __init__(self, root, has_home):
        self.path, self._has_home = root / "recovery/bundle", has_home

    async def write(self):
        store = FolderStore(self.path)
        with patch.object(store, "identity", store.identity if self._has_home else AsyncMock(return_value=None)):
            await write(store)
        self._last_entry_ms = time.time_ns() // 10**6 + 1
        await let_its_clock_pass(store, self._last_entry_ms * 10**6)

    async def is_at(self, path):
        return await originals.is_original(bundle_in(FolderStore(path)), "../recovery/bundle", self._last_entry_ms)


@pytest.fixture
def has_home():
    return True


@pytest.fixture
async def place(tmp_path, has_home):
    if not birth_ns(tmp_path):
        pytest.skip(may_not("see when a file was made"))
    await (made := Place(tmp_path / "cluster", has_home)).write()
    return made


@pytest.mark.parametrize("has_home", [True, False])
async def test_the_original_stays_one_when_it_is_renamed_linked_or_given_away(place, tmp_path):
    for path in (place.path, *place.path.rglob("*")):
        os.chown(path, os.geteuid(), os.getegid())
    os.link(place.path / TAIL, tmp_path / "hard")
    (tmp_path / "soft").symlink_to(place.path)
    assert await place.is_at(place.path) and await place.is_at(tmp_path / "soft")
    assert await place.is_at((tmp_path / "cluster").rename(tmp_path / "lost") / "recovery/bundle")


@pytest.mark.parametrize("has_home", [True, False])
@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copy, os.link])
async def test_a_copy_whose_path_ends_alike_is_no_original(place, tmp_path, copy):
    assert not await place.is_at(shutil.copytree(place.path, tmp_path / "backup/recovery/bundle", copy_function=copy))


@pytest.mark.parametrize(("has_home", "copy"), [(True, shutil.copy2), (True, shutil.copy), (False, shutil.copy2)])
@pytest.mark.parametrize("is_emptied", [True, False])
async def test_a_backup_that_is_put_back_is_no_original_until_nodes_write_to_it(place, tmp_path, copy, is_emptied):
    backup = shutil.copytree(place.path, tmp_path / "backup")
    await place.write()
    for name in (TAIL, ANCHOR) if is_emptied else ():
        (place.path / name).unlink(missing_ok=True)
    shutil.copytree(backup, place.path, copy_function=copy, dirs_exist_ok=True)
    assert not await place.is_at(place.path)
    await place.write()
    assert await place.is_at(place.path)


@pytest.mark.parametrize(
    ("back_up", "put_back"),
    [
        ("cp -a bundle old", "rm -r bundle && cp -a old bundle"),
        ("cp -a bundle old", "cp -a old/. bundle"),
        ("cp -a bundle old", "cp -r old/. bundle"),
        ("cp -a bundle old", "rm -r bundle && mv old bundle"),
        ("cp -r bundle old", "rm -r bundle && mv old bundle"),
        ("cp -al bundle old", "rm -r bundle && mv old bundle"),
        ("tar cf old bundle", "tar xf old"),
        ("tar cf old bundle", "rm -r bundle && tar xmf old"),
        # Only what has changed comes back, with new times, as from `rsync -r` or `git checkout`.
        ("cp -a bundle old", "cp old/tail bundle"),
        ("cp -a bundle old", "rm bundle/tail && cp old/tail bundle"),
        ("cp -a bundle old", "cp old/tail bundle && rm -r bundle/swaps"),
        ("touch bundle/swaps/draft && cp -a bundle old", "cp old/tail bundle && mv old/swaps/draft bundle/swaps"),
    ],
)
async def test_no_node_starts_on_a_backup_in_the_originals_place_without_the_word(place, back_up, put_back):
    bundle = bundle_in(FolderStore(place.path))
    await asyncio.to_thread(subprocess.check_call, back_up, shell=True, cwd=place.path.parent)
    await place.write()
    await backups.require_original(bundle, 0)
    await let_its_clock_pass(FolderStore(place.path.parent), time.time_ns())
    await asyncio.to_thread(subprocess.check_call, put_back, shell=True, cwd=place.path.parent)
    with pytest.raises(backups.PutBack, match="trust-backup"):
        await backups.require_original(bundle, 0)
    with pytest.raises(backups.PutBack):
        await accept_move(bundle, open_store)
    assert await backups.trust(bundle)
    await backups.require_original(bundle, 0)


@pytest.mark.parametrize("ahead_s", [3600, -3600])
async def test_a_writers_wrong_clock_makes_no_backup_pass_for_the_original_nor_the_other_way(place, ahead_s):
    bundle, old_s = bundle_in(FolderStore(place.path)), time.time() - 7200
    with patch("time.time_ns", lambda real=time.time_ns: real() + ahead_s * 10**9):
        os.utime(place.path / "swaps", (old_s, old_s))  # nothing has been written for long
        await bundle.swap(await bundle.read())
        backup = (place.path / TAIL).read_bytes()
        await backups.require_original(bundle, 0)
        assert await place.is_at(place.path)
    await let_its_clock_pass(FolderStore(place.path.parent), time.time_ns())
    (place.path / TAIL).write_bytes(backup)
    assert not await place.is_at(place.path)
    with pytest.raises(backups.PutBack):
        await backups.require_original(bundle, 0)


@pytest.mark.parametrize("has_home", [True, False])
async def test_nodes_start_on_an_original_that_is_renamed_given_away_or_has_new_inode_numbers(place, tmp_path):
    for path in (place.path, *place.path.rglob("*")):
        os.chown(path, os.geteuid(), os.getegid())
    found = await (store := FolderStore(place.path)).identity()
    with patch.object(store, "identity", AsyncMock(return_value=found._replace(inodes=(7, 8), device=9))):
        await backups.require_original(bundle_in(store), 0)
    renamed = FolderStore(place.path.rename(tmp_path / "renamed"))
    await backups.require_original(bundle_in(renamed), 0)


@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copy, os.link])
async def test_a_copy_in_another_place_is_refused_until_it_is_said_to_be_moved(place, tmp_path, copy):
    store = FolderStore(shutil.copytree(place.path, tmp_path / "elsewhere", copy_function=copy))
    with pytest.raises(backups.PutBack, match="--moved"):
        await backups.require_original(bundle := bundle_in(store), 0)
    assert await accept_move(bundle, open_store) and not (await bundle.require()).is_trusted_copy
    await backups.require_original(bundle, 0)


async def test_nodes_start_on_a_file_system_that_keeps_no_times_of_folders(place):
    os.utime(place.path / "swaps/tail-swapped", (1, 1))
    await backups.require_original(bundle_in(FolderStore(place.path)), 0)


async def test_a_copy_elsewhere_is_refused_if_the_original_has_moved_on_with_an_erasure(place, tmp_path):
    copy = bundle_in(FolderStore(shutil.copytree(place.path, tmp_path / "elsewhere")))
    original, moved = bundle_in(FolderStore(place.path)), bundle_in(FolderStore(tmp_path / "moved"))
    await succession.move(original, moved.store)
    await moved.swap(replace(await moved.require(), position=1, entries=[b"entry"]))
    with (
        patch.object(c, "decode", lambda _: Mock(commands=[Mock(c.Erase)])),
        pytest.raises(backups.PutBack, match="lacks erasures"),
    ):
        await accept_move(copy, open_store)


async def test_a_backup_from_the_middle_of_a_move_needs_the_word_which_outlasts_the_move(place, tmp_path):
    source, target = bundle_in(FolderStore(place.path)), FolderStore(place.path.with_name("new"))
    with patch.object(succession, "finish_move", AsyncMock()):
        await succession.move(source, target)
    await let_its_clock_pass(target, (await target.times(TAIL)).modified_ns)
    backup = shutil.copytree(place.path.parent, tmp_path / "backup")
    shutil.rmtree(place.path.parent)
    shutil.copytree(backup, place.path.parent)
    bundle, _ = await succession.follow_moves(source, open_store, only_reads=True)
    with pytest.raises(backups.PutBack):
        await backups.require_original(bundle, 0)
    assert await backups.trust(bundle)
    await backups.require_original(bundle, 0)
    _, tail = await succession.follow_moves(source, open_store)
    assert tail and tail.adoption and tail.is_trusted_copy and not tail.moved_to


async def test_a_start_heeds_a_note_that_is_ahead_only_if_the_tail_and_its_own_log_are_older(place):
    bundle = bundle_in(FolderStore(place.path))
    await bundle.swap(Tail("origin", 0, 5), LATEST)
    with pytest.raises(backups.PutBack):
        await backups.require_original(bundle, 4)
    await backups.require_original(bundle, 5)
    await place.write()
    await backups.require_original(bundle, 4)


async def test_an_old_tail_that_is_put_back_alone_is_no_original(place):
    old = (place.path / TAIL).read_bytes()
    await place.write()
    (place.path / TAIL).write_bytes(old)
    os.utime(place.path / TAIL, (an_hour_on := time.time() + 3600, an_hour_on))
    assert not await place.is_at(place.path)


async def test_with_no_birth_times_an_old_backup_shows_by_the_change_of_its_inode(place, monkeypatch):
    monkeypatch.setattr(folder, "birth_ns", lambda _: 0)
    assert await place.is_at(place.path)
    os.utime(place.path / TAIL, (an_hour_ago := time.time() - 3600, an_hour_ago))
    assert not await place.is_at(place.path)


async def test_a_clone_of_the_volume_that_is_mounted_elsewhere_is_no_original(place, tmp_path, monkeypatch):
    clone = (tmp_path / "cluster").rename(tmp_path / "clone")  # which has the same inodes, times and device
    monkeypatch.setattr(os.path, "ismount", lambda path: path == clone)
    assert not await place.is_at(clone / "recovery/bundle")


@pytest.fixture(params=SERVERS)
def environment(request):
    return request.getfixturevalue(request.param)


async def test_a_bucket_whose_objects_were_copied_is_no_original(environment):
    url = f"s3://efface/{secrets.token_hex(4)}"
    await write(store := BucketStore(url, environment))
    assert await originals.is_original(bundle_in(BucketStore(f"{url}/", environment)), url, 0)
    await let_its_clock_pass(store, (await store.times(TAIL)).modified_ns)
    for name in (TAIL, ANCHOR):
        stored = await store.get(name)
        await store.delete([name])
        await store.put(name, stored.data)
    assert not await originals.is_original(bundle_in(BucketStore(url, environment)), url, 0)
    with pytest.raises(backups.PutBack):
        await backups.require_original(bundle_in(BucketStore(url, environment)), 0)


async def is_original(path):
    return await originals.is_original(bundle_in(FolderStore(path)), "", 0)


async def test_a_remounted_bundle_that_the_nodes_reached_by_a_link_is_the_original_at_its_real_path(tmp_path):
    async def on_another_device(is_writer=False):
        found = await FolderStore(link).identity()
        return found._replace(device=found.device + 1)

    (real := tmp_path / "bundle").mkdir()
    (link := tmp_path / "link").symlink_to(real)
    with patch.object(store := FolderStore(link), "identity", on_another_device):
        await write(store)
    need(await is_original(link), "the original at the nodes' path")
    assert await is_original(real)


async def test_with_no_birth_times_a_read_that_keeps_the_access_time_leaves_the_original(tmp_path, monkeypatch):
    monkeypatch.setattr(folder, "birth_ns", lambda _: 0)
    await write(store := FolderStore(tmp_path))
    written = (tmp_path / TAIL).stat()
    monkeypatch.setattr(folder, "PUBLISHED_WITHIN_NS", written.st_ctime_ns - written.st_mtime_ns)
    await let_its_clock_pass(store, written.st_ctime_ns)
    need(await is_original(tmp_path), "the original before the read")
    os.utime(tmp_path / TAIL, ns=(written.st_atime_ns, written.st_mtime_ns))
    assert await is_original(tmp_path)


@pytest.mark.parametrize("put_back", ["*", TAIL])
async def test_with_no_birth_times_a_backup_that_keeps_its_times_is_no_original(tmp_path, monkeypatch, put_back):
    monkeypatch.setattr(folder, "birth_ns", lambda _: 0)
    await write(store := FolderStore(path := tmp_path / "bundle"))
    written, backup = (path / TAIL).stat(), shutil.copytree(path, tmp_path / "backup")
    monkeypatch.setattr(folder, "PUBLISHED_WITHIN_NS", written.st_ctime_ns - written.st_mtime_ns)
    await let_its_clock_pass(store, written.st_ctime_ns)
    assert await is_original(path)
    await write(store)
    for file in filter(os.path.isfile, backup.glob(put_back)):
        shutil.copy2(file, path)
    assert not await is_original(path)


async def test_a_clone_of_the_blocks_at_the_originals_mount_point_cannot_be_told_from_it(place):
    """It differs only in its device's number, as the original does on another machine. The manual says so."""
    found = await (store := FolderStore(place.path)).identity()
    with patch.object(store, "identity", AsyncMock(return_value=found._replace(device=found.device + 1))):
        assert await originals.is_original(bundle_in(store), "", 0)
