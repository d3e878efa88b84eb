"""Which etcd program this node's member may run. The cluster's version is noted on disk, or asked of its members."""

import asyncio
import re
import zlib
from collections.abc import Sequence

import msgspec

from efface.base.bad_blocks import read_own_file
from efface.base.config import pki
from efface.base.config.files import write_file
from efface.base.config.settings import NodeConfig
from efface.base.tasks import attempt_all
from efface.cluster.etcd.binary import STEPPING_STONE, Binary, Minor, dotted, find_etcd
from efface.cluster.etcd.gateway import Gateway
from efface.cluster.etcd.process import Folder
from efface.cluster.etcd.roster import client_url

ASK_S = 1.0


class _Versions(msgspec.Struct):
    etcdcluster: str  # the lowest of its members', or "not_decided"


class Program:
    def __init__(self, config: NodeConfig) -> None:
        self._config, self._note = config, config.data / "etcd" / "version"
        self._mended = config.data / "etcd" / "mended"  # exists if STEPPING_STONE, or a later one, ran last
        self._binary: Binary | None = None

    async def find(self, others: Sequence[str]) -> Binary:
        """Called before every start, since a program on disk can be replaced at any time."""
        named = self._config.settings.etcd_bin
        note = self._read_note() if Folder(self._config).has_log() else ""
        # Earlier releases' notes have no checksum, so they count only if no member answers.
        cluster = _checked(note) or await self._ask(others) or _unchecked(note)
        path = None if named is None else str(named)
        self._binary = await asyncio.to_thread(find_etcd, path, cluster, self._mended.exists())
        return self._binary

    async def note(self) -> None:
        """While the member runs. The cluster's version can only rise, and only as far as this member's own."""
        if self._binary and (*self._binary.version, self._binary.patch) < STEPPING_STONE:
            self._mended.unlink(missing_ok=True)
        elif self._binary and not self._mended.exists():
            await asyncio.to_thread(write_file, self._mended, b"")
        if self._binary and self._noted() != self._binary.version:
            cluster = await self._ask([client_url(self._config.me)])
            if cluster and cluster != self._noted():
                await asyncio.to_thread(write_file, self._note, _as_note(cluster).encode())

    def _noted(self) -> Minor | None:
        return _checked(self._read_note())

    def _read_note(self) -> str:
        return read_own_file(self._note).decode(errors="replace") if self._note.exists() else ""

    async def _ask(self, urls: Sequence[str]) -> Minor | None:
        gateway = Gateway(pki.peer_context(self._config.folder, server=False))
        try:
            answers = await attempt_all(gateway.get(url, "version", _Versions, ASK_S) for url in urls)
        finally:
            await gateway.close()
        # A cluster that has just been founded calls itself 3.0 until it has heard from every member.
        return max(
            (found for one in answers if one and (found := _minor(one.etcdcluster)) and found > (3, 0)), default=None
        )


def _as_note(version: Minor) -> str:
    return f"{dotted(version)} {zlib.crc32(dotted(version).encode()):08x}"


def _checked(note: str) -> Minor | None:
    return version if (version := _minor(note)) and note == _as_note(version) else None


def _unchecked(note: str) -> Minor | None:
    return _minor(note) if re.fullmatch(r"\d\.\d", note) else None


def _minor(text: str) -> Minor | None:
    found = re.match(r"(\d+)\.(\d+)", text)
    return (int(found[1]), int(found[2])) if found else None
