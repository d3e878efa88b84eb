"""A checkpoint that lacks a field must lead to the same state as a replay of its entries."""

from types import SimpleNamespace

import msgspec

from efface.cluster.control import commands as c
from efface.cluster.control.leases import Leases

NODES = dict.fromkeys(["n1", "n2", "n3"], SimpleNamespace(state="member"))


def replayed_without_traces() -> Leases:
    leases = Leases(longest_s=900)
    for position, node in enumerate(NODES, 1):
        leases.runs_on(c.RunsOn(node, b"host"), NODES, position)
    return leases


def checkpointed_without_traces(leases: Leases) -> Leases:
    fields = msgspec.msgpack.decode(msgspec.msgpack.encode(leases))
    for each in filter(None, [fields, fields["predecessor"]]):
        del each["traces"]
    return msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=Leases)


def test_a_node_starts_from_a_checkpoint_that_has_hosts_and_no_traces():
    replayed = replayed_without_traces()
    loaded = checkpointed_without_traces(replayed)
    for leases in replayed, loaded:
        leases.runs_on(c.RunsOn("n2", b"host", b"trace"), NODES, 4)
    assert loaded == replayed


def test_a_checkpoint_from_just_after_a_restore_opens_and_does_not_vouch_for_the_old_host():
    (replayed := replayed_without_traces()).claim(1, 4, is_drill=False)
    assert set(checkpointed_without_traces(replayed).predecessor.traces) == set(replayed.predecessor.traces) == {b""}
