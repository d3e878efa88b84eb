"""What the gate says for each state of the log and of a replica."""

from types import SimpleNamespace

import pytest

from efface.base.counters import SharedCounters
from efface.base.read_index import ReadIndex
from efface.cluster.control import commands as c
from efface.gate.gate import Gate, Verdict
from efface.node.context import SHARED_COUNTERS_BYTES
from tests.control.test_state import apply, state  # noqa: F401

ERASE = c.Erase(b"t", b"sealed", bytes(16), b"\0", None, "admin")


@pytest.fixture
def node(state):  # noqa: F811
    """Node n1, whose replica of the only shard has applied all of the log."""
    apply(state, c.PutTenant(b"t", b"sealed", 1, 8), c.PutTenant(b"other", b"other", 1, 8), ERASE)
    counters = SharedCounters(bytearray(SHARED_COUNTERS_BYTES), workers=1)
    counters.set_serving(0, True)
    counters.set_applied(0, state.position)
    env = SimpleNamespace(counters=counters, node="n1", settings=SimpleNamespace(stores=1))
    gate = Gate(SimpleNamespace(env=env, state=state))
    return SimpleNamespace(
        gate=gate, state=state, counters=counters, at=ReadIndex(state.position), tenant=state.tenants[b"t"]
    )


def configure(node, in_sync, joining=()):
    apply(node.state, c.Configure(0, node.state.shards[0].epoch, in_sync[0], in_sync, joining, ()))


def erase_and_hide(node):
    node.counters.set_applied(0, apply(node.state, ERASE).position)


VERDICTS = {
    "nothing happens": (lambda node: None, Verdict.OPEN),
    "a tombstone has been applied": (erase_and_hide, Verdict.OPEN),
    "another tenant's tombstone waits": (
        lambda node: apply(node.state, c.Erase(b"other", b"other", bytes(16), b"\0", None, "admin")),
        Verdict.OPEN,
    ),
    "another tenant's rows are being hidden": (lambda node: node.counters.set_hiding(0, [b"other"]), Verdict.OPEN),
    "another replica is suspect": (lambda node: apply(node.state, c.Suspect(0, "n2")), Verdict.OPEN),
    "a tombstone waits": (lambda node: apply(node.state, ERASE), Verdict.LAGGING),
    "its rows are being hidden": (lambda node: node.counters.set_hiding(0, [b"other", b"sealed"]), Verdict.LAGGING),
    "more tenants are being hidden than can be named": (
        lambda node: node.counters.set_hiding(0, [b"%d" % number for number in range(1000)]),
        Verdict.LAGGING,
    ),
    "the reader is behind the round": (
        lambda node: setattr(node, "at", ReadIndex(node.state.position + 1)),
        Verdict.LAGGING,
    ),
    "the replica is not loaded": (lambda node: node.counters.set_serving(0, False), Verdict.CLOSED),
    "the replica is suspect": (lambda node: apply(node.state, c.Suspect(0, "n1")), Verdict.CLOSED),
    "the replica is on an old disk": (lambda node: apply(node.state, c.Restarted("n1", 2, True)), Verdict.CLOSED),
    "the replica has been dropped": (lambda node: configure(node, ("n2", "n3")), Verdict.CLOSED),
    "the replica is joining": (lambda node: configure(node, ("n2", "n3"), ("n1",)), Verdict.CLOSED),
    "the shard is being refilled": (lambda node: node.state.snapshots.reloads.update({0: None}), Verdict.CLOSED),
    "records are being handed over": (lambda node: setattr(node.tenant, "handing_over", (0,)), Verdict.CLOSED),
}


@pytest.mark.parametrize("case", VERDICTS)
def test_the_gate_is_open_only_if_every_acknowledged_erasure_is_dead_in_the_replica(node, case):
    event, verdict = VERDICTS[case]
    event(node)
    assert node.gate.check(node.at, node.tenant, 0) is verdict
    assert bool(node.gate.opened(node.at, node.tenant, [0])) == (verdict is Verdict.OPEN)


def close_and_open(node):
    node.counters.set_serving(0, False)
    node.counters.set_serving(0, True)


DURING_A_READ = {
    "nothing happens": (lambda node: None, True),
    "a range had moved before": (lambda node: node.counters.set_flipped(0, node.state.position), True),
    "the replica closes": (lambda node: node.counters.set_serving(0, False), False),
    "the replica closes and opens again": (close_and_open, False),
    "its index is unsettled": (lambda node: node.counters.unsettle(0), False),
    "a range moves": (lambda node: node.counters.set_flipped(0, node.state.position + 1), False),
}


@pytest.mark.parametrize("case", DURING_A_READ)
def test_what_was_read_is_shown_only_if_the_replica_stayed_as_it_was(node, case):
    event, may_show = DURING_A_READ[case]
    opened = node.gate.opened(node.at, node.tenant, [0])
    event(node)
    assert node.gate.stayed([0], opened) == may_show


def test_a_reader_that_followed_the_log_meanwhile_is_judged_by_where_it_began(node):
    opened, began_at = node.gate.opened(node.at, node.tenant, [0]), node.gate.position
    node.counters.set_flipped(0, apply(node.state, c.AvoidShards(())).position)
    assert node.gate.stayed([0], opened) and not node.gate.stayed([0], opened, since=began_at)
