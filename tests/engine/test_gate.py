"""When the gate is open, and what closes it while a search is under way."""

from types import SimpleNamespace

import pytest

from efface.base.counters import SharedCounters
from efface.base.read_index import ReadIndex
from efface.cluster.control.model import Shard, Tenant
from efface.cluster.control.state import ClusterState
from efface.gate.gate import Gate, Verdict
from efface.node.context import SHARED_COUNTERS_BYTES

AT = ReadIndex(10)


def gate_with(serving=True, applied=10, position=10, in_sync=("n1", "n2"), suspect=(), joining=()):
    """For shard 1, which the second of two store processes holds. Shard 0 is always open."""
    counters, nodes = SharedCounters(bytearray(SHARED_COUNTERS_BYTES), 1), ("n1", "n2")
    shards = [
        Shard.founded_on(nodes),
        Shard.founded_on(nodes).configured(0, "n2", in_sync, joining, suspect),
    ]
    for shard, is_serving, through in (0, True, 10), (1, serving, applied):
        counters.set_serving(shard, is_serving)
        counters.set_applied(shard, through)
    env = SimpleNamespace(counters=counters, node="n1", settings=SimpleNamespace(stores=2))
    return Gate(SimpleNamespace(env=env, state=ClusterState(position=position, shards=shards))), counters


CASES = {
    "all is current": ({}, Verdict.OPEN),
    "the store has applied the tombstone and no more": ({"applied": 7}, Verdict.OPEN),
    "the store lacks the tombstone": ({"applied": 6}, Verdict.LAGGING),
    "the reader is behind its read index": ({"position": 9}, Verdict.LAGGING),
    "the replica is loading": ({"serving": False}, Verdict.CLOSED),
    "it is loading, and lags": ({"serving": False, "applied": 0}, Verdict.CLOSED),
    "it is suspect": ({"suspect": ("n1",)}, Verdict.CLOSED),
    "another is suspect": ({"suspect": ("n2",)}, Verdict.OPEN),
    "it is joining": ({"in_sync": ("n2",), "joining": ("n1",)}, Verdict.CLOSED),
    "it has left, and its store does not know yet": ({"in_sync": ("n2",)}, Verdict.CLOSED),
}


@pytest.mark.parametrize(("given", "verdict"), CASES.values(), ids=CASES)
def test_verdicts(given, verdict):
    (gate, _), tenant = gate_with(**given), Tenant(b"", erased_at=7)
    assert gate.check(AT, tenant, 1) is verdict
    assert bool(gate.opened(AT, tenant, [0, 1])) == (verdict is Verdict.OPEN)


MEANWHILE = {
    "nothing": (lambda counters: None, True),
    "a later tombstone": (lambda counters: counters.set_applied(1, 11), True),
    "it closes": (lambda counters: counters.set_serving(1, False), False),
    "it closes and opens again": (lambda counters: [counters.set_serving(1, each) for each in (False, True)], False),
    "a late write kills a record": (lambda counters: counters.unsettle(1), False),
    "a move that the reader knows of": (lambda counters: counters.set_flipped(1, 10), True),
    "a move that it does not know of": (lambda counters: counters.set_flipped(1, 11), False),
}


@pytest.mark.parametrize(("event", "stayed"), MEANWHILE.values(), ids=MEANWHILE)
def test_what_voids_a_search(event, stayed):
    gate, counters = gate_with()
    opened = gate.opened(AT, Tenant(b""), [0, 1])
    event(counters)
    assert gate.stayed([0, 1], opened) == stayed
