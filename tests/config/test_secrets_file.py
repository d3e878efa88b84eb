"""A node overwrites keys in its secrets.toml, and no failure on the way loses the audit key."""

import base64
import errno
import os
import tarfile
from pathlib import Path

import pytest

from efface.base.config import audit_key, recovery_key
from efface.base.config.layout import Credentials, add_node, init_cluster, loopback_addresses
from efface.base.config.secrets_file import SECTOR_BYTES, SecretsFile
from efface.base.config.settings import NODE_FILE, SECRETS_FILE, ConfigError, load

SAMPLES = sorted((Path(__file__).parents[1] / "upgrade").glob("*.tar.xz"))
UNSEALED = [path for path in SAMPLES if not path.name.startswith("d807e266")]  # which sealed its own


def recovered(root, name="n1"):
    return Credentials.of(load(root / name)).opened(recovery_key.read(root / "recovery.key")).audit_key


@pytest.fixture
def first(tmp_path):
    return init_cluster(tmp_path, loopback_addresses(7000, 3))[0]


def test_both_keys_are_overwritten_in_place_and_within_one_sector(first):
    path = first.folder / SECRETS_FILE
    before, inode, file = path.read_bytes(), path.stat().st_ino, SecretsFile(first.folder)
    for _ in range(2):
        file.drop_certificate_secret()
        file.seal_audit_key()
    after, config = path.read_bytes(), load(first.folder)
    assert not any(base64.b64encode(key) in after for key in (first.audit_key, first.certificate_secret))
    assert after[SECTOR_BYTES : len(before)] == before[SECTOR_BYTES:] and path.stat().st_ino == inode
    assert (config.audit_key, config.node_signing_key) == (b"", first.node_signing_key)
    assert audit_key.is_audit_key(config, first.audit_key) and not audit_key.is_audit_key(config, bytes(32))
    assert recovered(first.folder.parent) == first.audit_key


@pytest.mark.parametrize("writes", [0, 1, 2])
def test_a_write_that_fails_loses_nothing(first, writes, monkeypatch):
    """The disk takes each write only as far as the end of a sector."""
    write, left = os.pwrite, iter(range(writes))

    def failing(descriptor, content, offset):
        if next(left, None) is None:
            raise OSError(errno.ENOSPC, "full")
        return write(descriptor, content[: SECTOR_BYTES - offset % SECTOR_BYTES], offset)

    with monkeypatch.context() as patch, pytest.raises(OSError, match="full"):
        patch.setattr(os, "pwrite", failing)
        SecretsFile(first.folder).seal_audit_key()
    assert load(first.folder).audit_key == first.audit_key
    SecretsFile(first.folder).seal_audit_key()
    assert not load(first.folder).audit_key and recovered(first.folder.parent) == first.audit_key


@pytest.mark.parametrize("sample", UNSEALED, ids=lambda path: path.name)
def test_an_earlier_releases_file_is_sealed_so_that_it_refuses_it(sample, tmp_path):
    with tarfile.open(sample) as archive:
        wanted = [one for one in archive if Path(one.name).name in (NODE_FILE, SECRETS_FILE, "recovery.key")]
        archive.extractall(tmp_path, wanted, filter="data")
    folder = next(tmp_path.rglob(f"n1/{SECRETS_FILE}")).parent
    before, key = (folder / SECRETS_FILE).read_bytes(), load(folder).audit_key
    SecretsFile(folder).seal_audit_key()
    after = (folder / SECRETS_FILE).read_bytes()
    assert after.startswith(b"format = 2\n") and after[SECTOR_BYTES : len(before)] == before[SECTOR_BYTES:]
    assert not load(folder).audit_key and recovered(folder.parent) == key


def test_a_damaged_sealed_key_is_noticed(first):
    SecretsFile(first.folder).seal_audit_key()
    path = first.folder / SECRETS_FILE
    sealed = base64.b64encode(load(first.folder).sealed.audit_key)
    path.write_bytes(path.read_bytes().replace(sealed, sealed.swapcase()))
    with pytest.raises(ConfigError, match="damaged"):
        load(first.folder)


@pytest.mark.parametrize("is_sealed", [False, True])
def test_a_node_that_is_added_never_has_the_audit_key_in_its_folder(first, is_sealed):
    if is_sealed:
        SecretsFile(first.folder).seal_audit_key()
    added = add_node(first.folder.parent, "127.0.0.1:8000")
    assert not added.audit_key and recovered(first.folder.parent, added.me.name) == first.audit_key


def test_a_removed_nodes_folder_keeps_no_key(first):
    SecretsFile(first.folder).destroy_keys()
    config = load(first.folder)
    assert config.is_removed and not config.audit_key and not config.certificate_secret


def test_with_no_keepers_a_new_node_gets_the_audit_key_though_the_first_has_left(tmp_path):
    first = init_cluster(tmp_path, loopback_addresses(7000, 3), settings={"encrypt": False})[0]
    SecretsFile(first.folder).destroy_keys()
    assert add_node(tmp_path, "127.0.0.1:8000").audit_key == first.audit_key
