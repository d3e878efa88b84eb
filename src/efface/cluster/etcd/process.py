"""Runs one etcd process, which never outlives its supervisor, and says why it ended."""

import asyncio
import contextlib
import enum
import functools
import ipaddress
import math
import os
import shutil
import subprocess
import threading
from collections.abc import AsyncIterator, Mapping
from pathlib import Path

import msgspec

from efface.base import prctl, resources
from efface.base.config import pki
from efface.base.config.files import write_file
from efface.base.config.settings import NodeConfig
from efface.base.era import Era
from efface.base.net.allow_list import AllowList, read_allow_list
from efface.cluster.etcd.binary import Binary, plain_environment
from efface.cluster.etcd.roster import client_url, peer_url

HEARTBEAT_MS = 50
ELECTION_MS = 500
QUOTA_BYTES = 2 << 30
RAFT_FOLDER, WAL_FILES = "etcd/raft", "member/wal/*.wal"
ROOM_BYTES = 160 << 20  # etcd reserves two log files of 64 MB as it starts
THREADS_MAX = 2
STOP_GRACE_S = 1.0  # time to hand leadership over
OUTPUT_BYTES_KEPT = 1 << 16

_barring = threading.Lock()

_OUTSIDE_CAUSES = (
    "no space left on device",
    "disk quota exceeded",
    "file too large",
    "read-only file system",
    "permission denied",
    "too many open files",
    "address already in use",
    "cannot assign requested address",
    "cannot allocate memory",
    "out of memory",
)


class Ending(enum.Enum):
    KILLED = "was killed"
    HINDERED = "lacks disk space or another resource"
    FORGOT = "has lost entries that it had acknowledged"
    OVERTAKEN = "could not join, since the list of members changed meanwhile"
    CRASHED = "stopped"


def diagnose(returncode: int, output: str, has_room: bool) -> Ending:
    """Only FORGOT and CRASHED are held against the member's folder."""
    if "tocommit(" in output and "out of range" in output:
        return Ending.FORGOT
    if returncode < 0:
        return Ending.KILLED
    if "error validating peerURLs" in output:
        return Ending.OVERTAKEN
    if not has_room or any(cause in output for cause in _OUTSIDE_CAUSES):
        return Ending.HINDERED
    return Ending.CRASHED


class Folder:
    """etcd's data folder."""

    def __init__(self, config: NodeConfig) -> None:
        self.path: Path = config.data / RAFT_FOLDER

    def has_log(self) -> bool:
        return any(self.path.glob(WAL_FILES))

    def has_room(self) -> bool:
        return shutil.disk_usage(self.path.parent).free >= ROOM_BYTES

    async def wipe(self) -> None:
        if self.path.exists():
            await asyncio.to_thread(shutil.rmtree, self.path)


class Running:
    def __init__(self, process: subprocess.Popen[bytes], barred: AllowList) -> None:
        self.pid = process.pid
        self.barred = barred  # its withdrawn nodes have never been connected to this process
        self.output = ""
        self.ended = asyncio.create_task(self._drain(process))

    def last_words(self) -> str:
        """The line that most likely says why it ended."""
        lines = self.output.splitlines() or ["no output"]
        causes = (line for line in lines if line.startswith(("panic", "fatal")) or '"level":"fatal"' in line)
        return next(causes, lines[-1]).partition(',"stacktrace"')[0][:600]

    async def _drain(self, process: subprocess.Popen[bytes]) -> int:
        output = asyncio.StreamReader()
        await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(output), process.stdout)
        while chunk := await output.read(OUTPUT_BYTES_KEPT):
            self.output = self.output[-OUTPUT_BYTES_KEPT:] + chunk.decode(errors="replace")
        return await asyncio.to_thread(process.wait)


def bar_withdrawn(config: NodeConfig) -> AllowList:
    """Shuts the nodes that the stored allow list has withdrawn out of etcd, which reads this list
    for each connection.
    """
    with _barring:
        _barred_path(config).parent.mkdir(mode=0o700, exist_ok=True)
        allow_list = read_allow_list(config.data)
        write_file(_barred_path(config), pki.revocation_list(config.folder, allow_list.withdrawn))
    return allow_list


def _barred_path(config: NodeConfig) -> Path:
    return config.data / "etcd" / "barred.crl"


@contextlib.asynccontextmanager
async def run_etcd(
    binary: Binary, config: NodeConfig, peers: Mapping[str, str], founding: bool, era: Era
) -> AsyncIterator[Running]:
    """`peers` maps names to peer URLs. etcd heeds it, and `founding`, only if its folder is empty."""
    try:
        barred = await asyncio.to_thread(bar_withdrawn, config)
    except OSError:
        barred = AllowList()
        if not _barred_path(config).exists():  # a full disk leaves the list as it was
            raise
    flags = [f"--{flag}={value}" for flag, value in _flags(binary, config, peers, founding, era).items()]
    # Not through the event loop: uvloop resets every signal, and etcd must go on ignoring a terminal's hang-up.
    process = subprocess.Popen(
        [binary.path, *flags],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        env=plain_environment() | {"GOMAXPROCS": str(min(THREADS_MAX, math.ceil(resources.cores())))},
        preexec_fn=functools.partial(prctl.die_with, os.getpid()),
    )
    running = Running(process, barred)
    try:
        yield running
    finally:
        try:
            process.terminate()
            await asyncio.wait([running.ended], timeout=STOP_GRACE_S)
        finally:
            process.kill()
        await running.ended


def _flags(binary: Binary, config: NodeConfig, peers: Mapping[str, str], founding: bool, era: Era) -> dict[str, object]:
    me = config.me
    listening = msgspec.structs.replace(me, host=_listening_host(config.listening_host))
    flags: dict[str, object] = {
        "name": me.name,
        "data-dir": Folder(config).path,
        "listen-client-urls": client_url(listening),
        "advertise-client-urls": client_url(me),
        "listen-peer-urls": peer_url(listening),
        "initial-advertise-peer-urls": peer_url(me),
        "initial-cluster": ",".join(f"{name}={url}" for name, url in peers.items()),
        "initial-cluster-state": "new" if founding else "existing",
        "initial-cluster-token": config.cluster_id + era.suffix,
        "heartbeat-interval": HEARTBEAT_MS,
        "election-timeout": ELECTION_MS,
        "pre-vote": "true",  # a member that comes back from a partition does not unseat the leader
        "strict-reconfig-check": "false",  # see roster.py
        "quota-backend-bytes": QUOTA_BYTES,
        "auto-compaction-mode": "periodic",
        "auto-compaction-retention": "1m",
        "snapshot-count": 1000,  # entries since the last snapshot stay in the write-ahead log, and some are 170 KB
        "max-wals": 2,
        "backend-batch-interval": "1s",  # a write is durable in that log, so the database need not be synced as often
        "logger": "zap",
        "log-outputs": "stderr",
        "log-level": "error",
    }
    if binary.version < (3, 8):  # later releases keep no such files, and refuse the flag
        flags["max-snapshots"] = 2
    for side in ("", "peer-"):
        flags[f"{side}cert-file"] = config.folder / "node.pem"
        flags[f"{side}key-file"] = config.folder / "node.key"
        flags[f"{side}trusted-ca-file"] = config.folder / "ca.pem"
        flags[f"{side}client-cert-auth"] = "true"
        flags[f"{side or 'client-'}crl-file"] = _barred_path(config)
    # A peer proves itself by the cluster's authority. Its packets may leave from an address that is not its own.
    flags[("experimental-" if binary.version < (3, 6) else "") + "peer-skip-client-san-verification"] = "true"
    return flags


def _listening_host(host: str) -> str:
    """etcd listens only on an address. Behind a name, the certificates keep strangers out."""
    try:
        return str(ipaddress.ip_address(host))
    except ValueError:
        return host if host == "localhost" else "0.0.0.0"
