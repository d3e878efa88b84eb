"""Readers in other processes against a writer that adds, replaces, trains and purges, with real threads."""

import asyncio
import mmap
import os
import shutil
import signal
import subprocess
import sys
from itertools import count
from pathlib import Path

import numpy as np
import pytest

from efface.base import memory
from efface.engine.native import build
from tests.index.harness import clustered, digest, numbered, record
from tests.index.searcher import ANCHORS, ERASED, SEARCHES, STOP, text_of

ROOT = Path(__file__).parents[2]
ROUNDS, ADDED_A_ROUND, ERASED_A_ROUND = 60, 400, 300


async def test_readers_that_are_stopped_and_killed_never_see_wrong_or_hold_up_a_purge(make_node, rng, monkeypatch):
    monkeypatch.setattr("efface.engine.index.upkeep._PATIENCE_POLLS", 1)  # so that running readers are revoked too
    node = make_node(run=asyncio.to_thread, readers=2)
    counters_fd = memory.create_shared("board")
    os.ftruncate(counters_fd, 4096)
    counters = np.frombuffer(mmap.mmap(counters_fd, 0), np.int64)
    node.add([record(f"anchor{n}", (text_of(f"anchor{n}"), vector)) for n, vector in enumerate(ANCHORS)])
    numbers = count()

    def start(slot):
        command = [sys.executable, "-m", "tests.index.searcher", *map(str, (node.fd, counters_fd, slot))]
        return subprocess.Popen(command, pass_fds=(node.fd, counters_fd), cwd=ROOT)

    async def searching(slot):
        before = counters[SEARCHES + slot]
        while counters[SEARCHES + slot] < before + 3:
            assert readers[slot].poll() is None
            await asyncio.sleep(0.001)

    async def write():
        for _ in range(ADDED_A_ROUND // 20):
            ids = [str(next(numbers)) for _ in range(20)]
            node.add(
                [record(id, (text_of(id), vector)) for id, vector in zip(ids, clustered(rng, 20, 64), strict=True)]
            )
            await asyncio.sleep(0)

    async def erase():
        erased = int(counters[ERASED])
        node.hide(*range(erased, erased + ERASED_A_ROUND))
        counters[ERASED] += ERASED_A_ROUND
        await node.index.purge()
        while await node.index.maintain():
            pass
        live = {
            *map(digest, map(str, range(int(counters[ERASED]), 30_000))),
            *(digest(f"anchor{n}") for n in range(20)),
        }
        assert (await node.index.inspect(live)).clean

    readers = [start(0), start(1)]
    try:
        await write()
        for turn in range(ROUNDS):
            await searching(0)
            readers[0].send_signal(signal.SIGKILL if turn % 30 == 15 else signal.SIGSTOP)
            await asyncio.gather(write(), erase())
            if turn % 30 == 15:
                readers[0].wait()
                readers[0] = start(0)
            readers[0].send_signal(signal.SIGCONT)
        await searching(1)
        counters[STOP] = True
        assert [reader.wait() for reader in readers] == [0, 0]
        assert text_of(str(counters[ERASED] - 1)).encode() not in node.memory()
    finally:
        for reader in readers:
            reader.kill()
            reader.wait()
        os.close(counters_fd)


async def test_a_slice_closed_while_it_trains_is_wiped_afterwards(make_node, rng):
    node = make_node(run=asyncio.to_thread)
    node.add(numbered(clustered(rng, 20_000, 64)))
    while not node.index._upkeep._has_thread:
        upkeep = asyncio.create_task(node.index.maintain())
        while not upkeep.done() and not node.index._upkeep._has_thread:
            await asyncio.sleep(0)
    upkeep.cancel()
    node.index.close()
    await node.index.wait_closed()
    assert node.heap.used_bytes == 64


async def test_a_slice_of_several_parts(node, rng, monkeypatch):
    monkeypatch.setattr("efface.engine.index.writer._PART_ROWS", 3000)
    vectors = clustered(rng, 8000, 64)
    await node.load(numbered(vectors[::-1]))
    await node.load(numbered(vectors))
    await node.index.purge()
    assert len(node.index._parts) >= 3
    assert node.recall(vectors, clustered(rng, 50, 64)) >= 0.95
    assert sorted(node.ids(text="row1 row4000 row7999")) == ["1", "4000", "7999"]
    assert len(node.ids(text="common", subject=digest("u7"), k=1000)) == 80
    assert (await node.index.inspect(lambda key: True)).clean


@pytest.mark.parametrize("level", range(build.cpu_level()))
def test_kernels_for_older_processors_pass_too(level):
    chosen = "any_dimension or (calibrated and clusters) or scores_are_bm25 or nothing_of_a_purged"
    chosen += " or (exact_through and 700)"
    command = [sys.executable, "-m", "pytest", "-q", "-p", "no:cacheprovider", "tests/index", "-k", chosen]
    run = subprocess.run(command, cwd=ROOT, env={**os.environ, "EFFACE_KERNEL_LEVEL": str(level)}, capture_output=True)
    assert run.returncode == 0, run.stdout.decode()


def test_the_kernel_passes_under_the_sanitizers(tmp_path):
    """They see the readers' and the writer's own memory, with readers revoked in the middle of searches."""
    compiler = build.system_compiler()
    asked = (
        subprocess.run([*compiler, "-print-file-name=libasan.so"], capture_output=True, text=True) if compiler else None
    )
    if not asked or not os.path.isabs(runtime := asked.stdout.strip()):
        pytest.skip("this compiler has no address sanitizer")
    for source in build.FOLDER.glob("*.[ch]"):
        shutil.copy(source, tmp_path)
    checks = ["-O1", "-fsanitize=address,undefined", "-fno-sanitize-recover=all"]
    library = build.compile_folder(tmp_path / "kernel.so", [*build.kernel_flags(build.cpu_level()), *checks])
    redirect = f"from efface.engine.native import build\nbuild.library_path = lambda _: {str(library)!r}\n"
    (tmp_path / "sitecustomize.py").write_text(redirect)
    settings = {"PYTHONPATH": str(tmp_path), "LD_PRELOAD": runtime, "ASAN_OPTIONS": "detect_leaks=0"}
    chosen = "stopped_and_killed or any_dimension or any_script or several or group_is or equal or budget or as_one"
    chosen += " or all_words or scrambled or with_gaps or keep_apart"
    command = [sys.executable, "-m", "pytest", "-qs", "-p", "no:cacheprovider", "tests/index", "-k", chosen]
    run = subprocess.run(command, cwd=ROOT, env=os.environ | settings, capture_output=True)
    assert run.returncode == 0, (run.stdout + run.stderr).decode()
    catalog = ["tests/lineage/test_ancestry.py", "tests/engine/test_table.py", "tests/engine/test_loops.py"]
    catalog += "tests/fuzz/test_templates.py", "tests/storage/test_cold_reads.py", "tests/fuzz/test_frame_columns.py"
    settings["PYTHONMALLOC"] = "malloc"  # or it would not see the ends of Python's small arrays
    command[-3:] = *catalog, "-k", "plain_sets or plain_dictionaries or test_loops or test_templates or as_asked"
    command[-1] += " or test_frame_columns"
    run = subprocess.run(command, cwd=ROOT, env=os.environ | settings, capture_output=True)
    assert run.returncode == 0, (run.stdout + run.stderr).decode()
