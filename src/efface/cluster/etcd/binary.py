"""Finds the etcd program: the setting, else PATH, else a copy fetched once into the user's cache."""

import fcntl
import logging
import os
import platform
import re
import shutil
import subprocess
import sys
from pathlib import Path
from typing import NamedTuple

log = logging.getLogger(__name__)

OLDEST_VERSION = (3, 4)  # the first with learners
DIVERGING = ((3, 5, 0), (3, 5, 1), (3, 5, 2))  # after a crash their members can disagree, even on a compare-and-swap
STEPPING_STONE = (3, 5, 26)  # mends the list of members, which 3.6 would read with removed ones and learners in it
OLDEST_SUPPORTED = (3, 5)  # by etcd's makers, who ended 3.4 in June 2026
TESTED_VERSION = (3, 4, 16)
TESTED_SHA256 = {"x86_64": "0ecaf7feef2caa0eb0d9f7fb5054c40a54d269167020ec870f8697617361e8a4"}
FETCH_TIMEOUT_S = 300
ADVICE = (
    "Install etcd 3.4 or later (Debian and Ubuntu: apt install etcd-server; others: https://etcd.io/docs/), "
    "then put it on PATH or name it in the setting etcd_bin."
)


Minor = tuple[int, int]


class NoEtcd(Exception):
    """There is no usable etcd program. The message says what to install."""


class WrongVersion(NoEtcd):
    """The program would fail on the cluster's data, which would look like a damaged folder."""


class Binary(NamedTuple):
    path: str
    version: Minor
    patch: int = 0

    @property
    def past_end_of_life(self) -> str:
        """A warning, or nothing."""
        if self.version >= OLDEST_SUPPORTED:
            return ""
        return (
            f"it runs etcd {dotted((*self.version, self.patch))}, which gets no more security fixes. Put etcd"
            f" {dotted((self.version[0], self.version[1] + 1))} on PATH, as Debian 13's etcd-server does, and restart"
            " the nodes one at a time"
        )


def find_etcd(etcd_bin: str | None, cluster: Minor | None = None, is_mended: bool = False) -> Binary:
    """One that can be a member of a cluster of this version, if that is known.

    `is_mended` says that this node has run STEPPING_STONE, or a later release.

    Blocks, for several seconds if it has to fetch. Any number of processes may call it at once.
    """
    if etcd_bin:
        return _usable(etcd_bin, cluster, is_mended)
    if on_path := shutil.which("etcd"):
        try:
            return _usable(on_path, cluster, is_mended)
        except WrongVersion as error:
            log.warning("%s Using a copy of the cluster's version instead.", error)
    return _usable(str(_cached(cluster)), cluster, is_mended)


def _usable(path: str, cluster: Minor | None, is_mended: bool) -> Binary:
    version = _version(path)
    if version < OLDEST_VERSION:
        raise NoEtcd(f"{path} is etcd {dotted(version)}, which is too old. {ADVICE}")
    if version in DIVERGING:
        raise NoEtcd(f"{path} is etcd {dotted(version)}, which can lose writes in a crash. Install 3.5.6 or later.")
    if cluster and version[:2] not in (cluster, (cluster[0], cluster[1] + 1)):
        raise WrongVersion(
            f"{path} is etcd {dotted(version)}, and this cluster runs {dotted(cluster)}. "
            "etcd cannot go back, and goes forward one minor version at a time."
        )
    if cluster == STEPPING_STONE[:2] and version[:2] > cluster and not is_mended:
        raise WrongVersion(
            f"{path} is etcd {dotted(version)}, which would bring removed members back. "
            f"Run this node once with {dotted(STEPPING_STONE)} or a later {dotted(cluster)} first."
        )
    return Binary(path, version[:2], version[2])


def dotted(version: tuple[int, ...]) -> str:
    return ".".join(map(str, version))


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


def _cached(cluster: Minor | None) -> Path:
    folder = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "efface"
    # Earlier releases fetched the newest etcd under this name, and their clusters have yet to record its version.
    if (unpinned := folder / "etcd").exists() and cluster in (None, _version(str(unpinned))[:2]):
        return unpinned
    minor = cluster or TESTED_VERSION[:2]
    if (target := folder / f"etcd-{dotted(minor)}").exists():
        return target
    try:
        folder.mkdir(parents=True, exist_ok=True)
        with (folder / "etcd.lock").open("w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not target.exists():
                _fetch(target, _package(minor))
    except (OSError, subprocess.TimeoutExpired) as error:
        raise NoEtcd(f"etcd {dotted(minor)} is not on PATH, and could not be fetched: {error}. {ADVICE}") from error
    return target


def _package(minor: Minor) -> str:
    """Only the tested build has a hash here. Any other is checked against the one in the channel's index."""
    if minor != TESTED_VERSION[:2]:
        return f"etcd {dotted(minor)}.*"
    pinned = TESTED_SHA256.get(platform.machine())
    return f"etcd =={dotted(TESTED_VERSION)}" + (f"[sha256={pinned}]" if pinned else "")


def _fetch(target: Path, package: str) -> None:
    log.info("fetching %s from conda-forge into %s", package, target)
    # In a process of its own, so that a long-lived supervisor does not keep the solver in memory.
    command = [sys.executable, "-m", "efface.cluster.etcd.fetch", str(target), package]
    fetched = subprocess.run(command, capture_output=True, text=True, timeout=FETCH_TIMEOUT_S)
    if not target.exists():
        cause = fetched.stderr.strip().rpartition("\n")[2]
        raise NoEtcd(f"{target.name} is not on PATH, and could not be fetched from conda-forge: {cause}. {ADVICE}")
