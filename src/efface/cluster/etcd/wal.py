"""Finds the newest entries of the control log in the write-ahead log of an etcd member that cannot run.

A node syncs its own copy of the log only now and then, so after a power cut they may be on its disk only there. Each
is known by its key and checked by its own checksum, so nothing else is assumed of etcd's format.
"""

import contextlib
import re
from collections.abc import Iterator
from pathlib import Path

from efface.base.bad_blocks import read_own_file
from efface.cluster.control import commands as c
from efface.cluster.control.store import Tip
from efface.cluster.etcd.keys import Damaged, unpack
from efface.cluster.etcd.process import RAFT_FOLDER, WAL_FILES

_PUT = re.compile(rb"/log/([0-9]{20})\x12([\x80-\xff]{0,3}[\x00-\x7f])")  # the key's end, and the value's length


def entries_after(data: Path, tip: Tip) -> list[bytes]:
    """The longest chain that continues a log. Its last entry may be one that the cluster never committed.

    The appends that lost their compare-and-swap are there too, but nothing follows them.
    """
    found, last = {tip.link: (b"", b"")}, tip  # by link: the entry, and the link before it
    for raw in _puts(data, tip.position):
        if (entry := c.decode(raw)).previous in found:
            found[link := c.link_of(raw)] = raw, entry.previous
            last = Tip(entry.position, link) if entry.position > last.position else last
    chain, link = [], last.link
    while link != tip.link:
        raw, link = found[link]
        chain.append(raw)
    return chain[::-1]


def _puts(data: Path, after: int) -> Iterator[bytes]:
    for path in sorted((data / RAFT_FOLDER).glob(WAL_FILES)):
        content = read_own_file(path)
        for put in (put for put in _PUT.finditer(content) if int(put[1]) > after):
            length = sum((byte & 0x7F) << 7 * at for at, byte in enumerate(put[2]))
            with contextlib.suppress(Damaged):
                yield unpack(content[put.end() : put.end() + length]).entry
