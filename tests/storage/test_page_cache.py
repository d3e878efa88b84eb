"""Reads that do not wait for the disk."""

import errno
import os

import pytest

from efface.base.disk import RealDisk
from efface.base.page_cache import read_without_waiting


def test_a_python_that_was_built_without_preadv2_reads_what_is_in_memory(tmp_path, monkeypatch):
    def preadv(*_):
        raise NotImplementedError("preadv2: flags unavailable on this platform")

    monkeypatch.delattr(os, "RWF_NOWAIT", raising=False)
    monkeypatch.setattr(os, "preadv", preadv)
    disk, far = RealDisk(tmp_path), 5 << 30
    disk.create("file")
    disk.write("file", far, b"hello")
    assert [disk.read_cached("file", far + 1, length) for length in (0, 3, 100)] == [b"", b"ell", b"ello"]


def test_a_failed_read_raises_its_own_error():
    with pytest.raises(OSError, match=os.strerror(errno.EBADF)):
        read_without_waiting(-1, 0, 1)
