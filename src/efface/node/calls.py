"""Calls that a node's supervisor answers about the node as a whole."""

from msgspec import Struct

from efface.base.net.rpc import Call


class Used(Struct, array_like=True):
    cpu_s: float  # every process since the node started, etcd and dead ones too
    memory_bytes: int  # resident, with shared memory counted once
    disk_bytes: int
    cpu_s_by_kind: dict[str, float] = {}  # of process; the dead count for the one that started them


class Usage(Call[Used]):
    """CPU time is read for each call. Memory and disk may be some seconds old."""
