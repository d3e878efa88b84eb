"""How copies share a node's time."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from efface.cluster.control import commands as c
from efface.cluster.control.state import ClusterState
from efface.placement.balance import is_repairing
from efface.shard.replication.crowding import FAVOUR, LEAST_SHARE, CopyPace, CountTurns, batches_at_once, turns_at
from tests.control.test_pace import Node
from tests.placement.model import apply, founded
from tests.simulation.loop import VirtualLoop

BATCHES_A_NODE = 2  # with one store


def copy(state: ClusterState, number: int, trusted: tuple[str, ...], receiver: str) -> None:
    apply(state, c.Configure(number, state.shards[number].epoch, trusted[0], trusted, (receiver,), ()))


def copies_a_turn(state, number, receiver, busy=0.0, awaited=()):
    ends = state.shards[number].primary, receiver
    return max(
        turns_at(state, node, CountTurns(number, receiver), batches_at_once(Node(busy).paces[0], 1), awaited)
        for node in ends
    )


def test_copies_give_way_to_searches_and_to_those_that_erasures_wait_for():
    state = founded(9, 90)
    for number in range(8):
        copy(state, number, ("n0", "n1"), "n8")
    assert [copies_a_turn(state, 0, "n8", busy) for busy in (0, 0.5, 1)] == [4, 16, 4 / LEAST_SHARE]
    assert copies_a_turn(state, 0, "n8", awaited=[0]) == 1
    assert copies_a_turn(state, 1, "n8", awaited=[0]) == (FAVOUR + 7) / BATCHES_A_NODE


def test_copies_take_turns_at_their_busier_end():
    state = founded(9, 90)
    copy(state, 0, ("n0", "n1"), "n8")
    assert copies_a_turn(state, 0, "n8") == 1
    for number in range(1, 6):
        copy(state, number, (f"n{number}", "n7"), "n8")
    assert copies_a_turn(state, 0, "n8") == 6 / BATCHES_A_NODE
    for number in range(6, 13):
        copy(state, number, ("n0", "n1"), "n6")
    assert copies_a_turn(state, 0, "n8") == 8 / BATCHES_A_NODE


def test_nothing_waits_for_a_turn_while_writes_wait_or_one_copy_is_left():
    state = founded(9, 90)
    for number in range(1, 9):
        copy(state, number, ("n0", "n1"), "n8")
    copy(state, 0, ("n0",), "n8")
    for number, receiver in (0, "n8"), (1, "n1"):
        assert asyncio.run(CopyPace(SimpleNamespace(shard=state.shards[number], env=None), receiver).turns()) == 1


def test_a_copy_rests_for_the_work_of_a_batch_and_not_for_its_wait():
    def rested_s(took_s, nbytes):
        pace, loop = CopyPace(None, "n8"), VirtualLoop()
        pace.turns = AsyncMock(return_value=11.0)
        loop.run(pace.rest(took_s, nbytes, 0), 1000)
        return loop.time()

    assert rested_s(0.01, 1 << 20) == pytest.approx(0.1, abs=0.001)
    assert rested_s(0.4, 1 << 20) == pytest.approx(rested_s(0.1, 1 << 20))
    assert rested_s(0.4, 1000) < 0.025


def test_a_node_that_serves_nothing_is_filled_as_fast_as_its_senders_may():
    state = founded(3, 8)
    for number in range(8):
        copy(state, number, ("n0", "n1") if number % 2 else ("n1", "n0"), "n2")
    assert copies_a_turn(state, 0, "n2") == 4 / BATCHES_A_NODE


def test_only_the_copy_of_a_missing_replica_is_a_repair():
    state = founded(6, 4)
    copy(state, 0, ("n0", "n1", "n2"), "n3")
    assert not is_repairing(state, state.nodes)
    assert is_repairing(state, state.nodes.keys() - {"n2"})
