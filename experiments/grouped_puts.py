"""CPU time of a snapshot's small key file in a folder: each written by a thread of its own, and written in groups."""

import asyncio
import contextlib
import os
import resource
import sys
import tempfile
import time
from pathlib import Path

import uvloop

from efface.bundle.stores.folder import FolderStore, _sync_parents
from efface.snapshots.sites import for_each

FILES, FILE_BYTES = 1000, 2000


class Grouping(FolderStore):
    """Puts that come while a group is being written make the next. It handles no failure."""

    def __init__(self, root):
        super().__init__(root)
        self._waiting, self._writer = [], None

    async def put(self, name, data):
        self._waiting.append((name, data, done := asyncio.get_running_loop().create_future()))
        self._writer = self._writer or asyncio.create_task(self._write_groups())
        await done

    async def _write_groups(self):
        while group := self._waiting:
            self._waiting = []
            await self._run(lambda: self._write_group(group))
            for *_, done in group:
                done.set_result(None)
        self._writer = None

    def _write_group(self, group):
        with contextlib.ExitStack() as stack:
            drafts = [stack.enter_context(self._drafted(self._drafts, name, data)) for name, data, _ in group]
            paths = [self._root / name for name, *_ in group]
            for folder in {path.parent for path in paths}:
                self._make_folder(folder)
            for draft, path in zip(drafts, paths, strict=True):
                draft.replace(path)
            _sync_parents(paths)


async def measure(kind):
    async def purge_slice(number):
        for _ in range(3):  # stands for the search of the slice's files
            await asyncio.sleep(0)
            sum(range(12_000))
        await store.put(f"archive/keys/{number}", os.urandom(FILE_BYTES))

    with tempfile.TemporaryDirectory() as folder:
        await (store := kind(Path(folder))).claim()
        switches, cpu_s, began_s = (
            resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw,
            time.process_time(),
            time.monotonic(),
        )
        await for_each(range(FILES), purge_slice)
        switches = resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw - switches
        cpu_ms, wall_ms = (1000 * each / FILES for each in (time.process_time() - cpu_s, time.monotonic() - began_s))
        print(f"{kind.__name__}: {cpu_ms:.1f} ms of CPU, {wall_ms:.1f} of wall time, {switches / FILES:.0f} waits")


if __name__ == "__main__":
    sys.setswitchinterval(0.001)  # as in a node
    for kind in [FolderStore, Grouping] * 3:
        uvloop.run(measure(kind))
