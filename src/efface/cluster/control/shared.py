"""How the memory that the log process shares with the node's other processes is divided."""

from efface.base.environment import Environment
from efface.cluster.control.ring import Ring
from efface.cluster.control.tombstone_filter import TombstoneFilter

_RING_BYTES = 1 << 20


def ring_of(env: Environment) -> Ring:
    return Ring(env.counters.log_memory[: _ring_bytes(env)])


def tombstone_filter_of(env: Environment) -> TombstoneFilter:
    return TombstoneFilter(env.counters.log_memory[_ring_bytes(env) :])


def _ring_bytes(env: Environment) -> int:
    return min(len(env.counters.log_memory) // 2, _RING_BYTES)
