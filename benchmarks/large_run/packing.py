"""Packs a build for machines that reach no package registry. They need only the same version of Python."""

import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

from efface.cluster.etcd.binary import find_etcd

ROOT = Path(__file__).resolve().parents[2]
LAUNCHER = """#!/bin/sh
kit=$(cd "$(dirname "$0")" && pwd)
export PATH="$kit/bin:$PATH" PYTHONPATH="$kit/app:$kit/lib" OPENBLAS_NUM_THREADS=1
export PYTHONPYCACHEPREFIX="${{XDG_CACHE_HOME:-$HOME/.cache}}/efface/bytecode" no_proxy='*' NO_PROXY='*'
unset PYTHONDONTWRITEBYTECODE http_proxy https_proxy all_proxy HTTP_PROXY HTTPS_PROXY ALL_PROXY
python=$(command -v '{python}' || command -v python{version} || echo python3)
exec "$python" "$kit/app/large_run" on "$kit" "$@"
"""


def pack(kit: Path, minio: Path) -> None:
    """The libraries and programs are left alone if they are up to date, so that only `app` need be copied again."""
    lock, packed_lock = ROOT / "requirements.lock", kit / "lib" / "requirements.lock"
    if not packed_lock.exists() or packed_lock.read_bytes() != lock.read_bytes():
        libraries = tomllib.loads((ROOT / "pyproject.toml").read_text())["project"]["dependencies"]
        _install(kit / "lib", "--constraint", lock, *libraries)
        shutil.copy(lock, packed_lock)
    (kit / "bin").mkdir(exist_ok=True)
    for name, program in ("etcd", find_etcd(None).path), ("minio", minio):
        if not (kit / "bin" / name).exists():
            shutil.copy(program, kit / "bin" / name)
    _install(kit / "app", "--no-deps", ROOT)
    shutil.copytree(Path(__file__).parent, kit / "app" / "large_run", ignore=shutil.ignore_patterns("__pycache__"))
    version = f"{sys.version_info.major}.{sys.version_info.minor}"
    (kit / "run").write_text(LAUNCHER.format(python=Path(sys.executable).resolve(), version=version))
    (kit / "run").chmod(0o755)


def _install(target: Path, *what: str | Path) -> None:
    shutil.rmtree(target, ignore_errors=True)
    pip = sys.executable, "-m", "pip", "install", "--quiet", "--disable-pip-version-check", "--no-compile"
    subprocess.run([*pip, "--target", target, *what], check=True)
