"""Compiles the kernel in place, once for each processor level.

It needs no Python headers, and uses the `ziglang` package where there is no C compiler. The package's build hook runs
this file before any dependency is installed, so it imports only the standard library.
"""

import contextlib
import os
import platform
import shlex
import shutil
import subprocess
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FOLDER = Path(__file__).parent
_FLAGS = ["-O3", "-std=gnu11", "-D_GNU_SOURCE", "-shared", "-fPIC", "-fvisibility=hidden", "-fno-strict-aliasing"]
# Sums may be reordered, so that they vectorise. NaN and infinity keep their meaning.
_MATH = ["-fassociative-math", "-fno-signed-zeros", "-fno-trapping-math", "-fno-math-errno"]
_STRICT = ["-Wall", "-Werror", "-fwrapv"]  # sums of wiped memory may overflow, and are then thrown away
_AVX2 = ["-mavx2", "-mfma", "-mbmi", "-mbmi2", "-mpopcnt"]
_AVX512 = [*_AVX2, "-mavx512f", "-mavx512bw", "-mavx512dq", "-mavx512vl", "-mavx512vnni"]
_FLAGS_BY_LEVEL = [[], _AVX2, _AVX512] if platform.machine() == "x86_64" else [[]]


def library_path(level: int) -> Path:
    return FOLDER / f"kernel-{level}.so"


def cpu_level(cpuinfo: Path = Path("/proc/cpuinfo")) -> int:
    """The highest that this processor runs. Linux is asked, since zig's own check finds no feature on some of AMD's."""
    with contextlib.suppress(OSError), cpuinfo.open() as lines:
        features = next((line for line in lines if line.startswith("flags")), "").replace("_", "").split()
        options = {f"-m{feature}" for feature in features} | ({"-mbmi"} if "bmi1" in features else set())
        return max(level for level, needed in enumerate(_FLAGS_BY_LEVEL) if options.issuperset(needed))
    return 0


def system_compiler() -> list[str] | None:
    if "CC" in os.environ:
        return shlex.split(os.environ["CC"])
    return next(([path] for path in map(shutil.which, ("cc", "gcc", "clang")) if path), None)


def api_checksum() -> int:
    return zlib.crc32((FOLDER / "api.h").read_bytes())


def kernel_flags(level: int) -> list[str]:
    return [*_MATH, *_STRICT, *_FLAGS_BY_LEVEL[level], f"-DAPI_CHECKSUM={api_checksum()}u"]


def build() -> list[Path]:
    flags = {library_path(level): kernel_flags(level) for level in range(len(_FLAGS_BY_LEVEL))}
    with ThreadPoolExecutor() as pool:
        return list(pool.map(compile_folder, flags, flags.values()))


def compile_folder(target: Path, more_flags: list[str]) -> Path:
    # Unless it is told the target, zig compiles for the very processor that it runs on.
    zig = [sys.executable, "-m", "ziglang", "cc", "-target", f"{platform.machine()}-linux-gnu.2.28"]
    unfinished = target.with_name(f"unfinished-{os.getpid()}-{target.name}")
    sources = sorted(map(str, target.parent.glob("*.c")))
    flags = [*_FLAGS, *more_flags]
    subprocess.run([*(system_compiler() or zig), *flags, *sources, "-o", unfinished, "-lm", "-lpthread"], check=True)
    return unfinished.replace(target)  # Running processes keep the file that they loaded.


if __name__ == "__main__":
    build()
