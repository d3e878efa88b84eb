"""Finds the etcd program: the setting, else PATH, else a copy fetched once into the user's cache."""

import fcntl
import logging
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

log = logging.getLogger(__name__)

OLDEST_VERSION = (3, 4)  # the first with learners
DIVERGING = ((3, 5, 0), (3, 5, 1), (3, 5, 2))  # after a crash their members can disagree, even on a compare-and-swap
FETCH_TIMEOUT_S = 300
ADVICE = (
    "Install etcd 3.4 or later (Debian and Ubuntu: apt install etcd-server; others: https://etcd.io/docs/), "
    "then put it on PATH or name it in the setting etcd_bin."
)


class NoEtcd(Exception):
    """There is no usable etcd program. The message says what to install."""


class Binary(NamedTuple):
    path: str
    version: tuple[int, int]


def find_etcd(etcd_bin: str | None) -> Binary:
    """Blocks, for several seconds if it has to fetch. Any number of processes may call it at once."""
    path = etcd_bin or shutil.which("etcd") or str(_cached())
    version = _version(path)
    if version < OLDEST_VERSION:
        raise NoEtcd(f"{path} is etcd {version[0]}.{version[1]}, which is too old. {ADVICE}")
    if version in DIVERGING:
        raise NoEtcd(f"{path} is etcd 3.5.{version[2]}, which can lose writes in a crash. Install 3.5.6 or later.")
    return Binary(path, version[:2])


def plain_environment() -> dict[str, str]:
    """Ours, without what etcd would take for flags, and without proxies, which it would use to reach its peers."""
    return {k: v for k, v in os.environ.items() if not k.startswith("ETCD_") and not k.lower().endswith("_proxy")}


def _version(path: str) -> tuple[int, int, int]:
    try:
        shown = subprocess.run([path, "--version"], capture_output=True, timeout=60, env=plain_environment()).stdout
    except (OSError, subprocess.TimeoutExpired) as error:
        raise NoEtcd(f"{path} cannot be run: {error}. {ADVICE}") from error
    found = re.search(rb"etcd Version: (\d+)\.(\d+)\.(\d+)", shown)
    if found is None:
        raise NoEtcd(f"{path} does not report an etcd version. {ADVICE}")
    return int(found[1]), int(found[2]), int(found[3])


def _cached() -> Path:
    target = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "efface" / "etcd"
    if target.exists():
        return target
    try:
        target.parent.mkdir(parents=True, exist_ok=True)
        with target.with_suffix(".lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not target.exists():
                _fetch(target)
    except (OSError, subprocess.TimeoutExpired) as error:
        raise NoEtcd(f"etcd is not on PATH, and could not be fetched: {error}. {ADVICE}") from error
    return target


def _fetch(target: Path) -> None:
    log.info("etcd is not on PATH: fetching it from conda-forge into %s", target)
    # In a process of its own, so that a long-lived supervisor does not keep the solver in memory.
    command = [sys.executable, "-m", "efface.cluster.etcd.fetch", str(target)]
    fetched = subprocess.run(command, capture_output=True, text=True, timeout=FETCH_TIMEOUT_S)
    if not target.exists():
        cause = fetched.stderr.strip().rpartition("\n")[2]
        raise NoEtcd(f"etcd is not on PATH, and could not be fetched from conda-forge: {cause}. {ADVICE}")
