"""Compiles the kernel in place, once for each processor level.

It needs no Python headers, and uses the `ziglang` package where there is no C compiler. The package's build hook runs
this file before any dependency is installed, so it imports only the standard library.
"""

import os
import platform
import re
import shlex
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FOLDER = Path(__file__).parent
_OWN_CALLS = ["-fno-semantic-interposition", "-Wl,-Bsymbolic"]  # go straight to the kernel's own functions
_FLAGS = ["-O3", "-std=gnu11", "-D_GNU_SOURCE", "-shared", "-fPIC", "-fno-strict-aliasing"]
# Sums may be reordered, so that they vectorise. NaN and infinity keep their meaning.
_MATH = ["-fassociative-math", "-fno-signed-zeros", "-fno-trapping-math", "-fno-math-errno"]
_STRICT = ["-Wall", "-Werror", "-fwrapv"]  # sums of wiped memory may overflow, and are then thrown away
_AVX2 = ["avx2", "fma", "bmi1", "bmi2", "popcnt"]  # as Linux names them
_AVX512 = [*_AVX2, "avx512f", "avx512bw", "avx512dq", "avx512vl", "avx512_vnni"]
FEATURES_BY_LEVEL = [[], _AVX2, _AVX512] if platform.machine() == "x86_64" else [[]]


def library_path(level: int) -> Path:
    return FOLDER / f"kernel-{level}.so"


def declarations() -> str:
    """Of the shared records, and of every function that is not static."""
    sources = "".join(path.read_text() for path in sorted(FOLDER.glob("*.c")))
    functions = re.findall(r"^(?!static)[a-z]\w* \w+\([^)]*\)(?= \{)", sources, re.MULTILINE)
    return ";\n".join([(FOLDER / "api.h").read_text().rstrip(";\n"), *functions, ""])


def system_compiler() -> list[str] | None:
    if "CC" in os.environ:
        return shlex.split(os.environ["CC"])
    return next(([path] for path in map(shutil.which, ("cc", "gcc", "clang")) if path), None)


def kernel_flags(level: int) -> list[str]:
    return [
        *_MATH,
        *_STRICT,
        *["-m" + name.replace("_", "").replace("bmi1", "bmi") for name in FEATURES_BY_LEVEL[level]],
    ]


def build() -> list[Path]:
    flags = {library_path(level): kernel_flags(level) for level in range(len(FEATURES_BY_LEVEL))}
    with ThreadPoolExecutor() as pool:
        return list(pool.map(compile_kernel, flags, flags.values()))


def compile_kernel(target: Path, more_flags: list[str]) -> Path:
    # Unless it is told the target, zig compiles for the very processor that it runs on.
    zig = [sys.executable, "-m", "ziglang", "cc", "-target", f"{platform.machine()}-linux-gnu.2.28"]
    unfinished = target.with_name(f"unfinished-{os.getpid()}-{target.name}")
    flags = [*_FLAGS, *_OWN_CALLS, *more_flags, str(FOLDER / "kernel.c"), "-o", str(unfinished), "-lm"]
    subprocess.run([*(system_compiler() or zig), *flags], check=True)
    return unfinished.replace(target)  # Running processes keep the file that they loaded.


if __name__ == "__main__":
    build()
