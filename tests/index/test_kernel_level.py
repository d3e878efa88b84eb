"""The fastest kernel that the processor runs is loaded, whichever compiler has built it."""

import os
from pathlib import Path

import pytest

from efface.engine.index import kernel
from efface.engine.native import build

AVX2 = "sse2 popcnt fma bmi1 avx2 bmi2"
AVX512 = f"{AVX2} avx512f avx512dq avx512bw avx512vl"


@pytest.mark.parametrize(
    ("line", "level"),
    [
        ("Features\t: fp asimd", 0),
        ("flags\t\t: sse2 popcnt fma avx2", 0),
        (f"flags\t\t: {AVX2}", 1),
        (f"flags\t\t: {AVX512}", 1),
        (f"flags\t\t: {AVX512} avx512_vnni", 2),
    ],
)
def test_a_level_needs_every_feature_that_it_was_compiled_for(tmp_path, line, level):
    (cpuinfo := tmp_path / "cpuinfo").write_text(f"processor\t: 0\n{line}\nvmx flags\t: vnmi\n")
    assert build.cpu_level(cpuinfo) == min(level, len(build._FLAGS_BY_LEVEL) - 1)


def test_the_portable_kernel_runs_where_linux_does_not_tell(tmp_path):
    assert build.cpu_level(tmp_path / "absent") == 0


def test_this_processors_level_is_loaded():
    level = min(build.cpu_level(), int(os.environ.get("EFFACE_KERNEL_LEVEL", 2)))
    assert kernel.lib and build.library_path(level).name in Path("/proc/self/maps").read_text()
