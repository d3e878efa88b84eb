import random
from collections import Counter

import pytest

from efface.base.latency import LEAST_HEDGE_S, Budget, Latencies


class Caller:
    """Makes 1,000 calls a second, each to the next node that takes its turn."""

    def __init__(self):
        self.now_s = 0.0
        self.latencies = Latencies(lambda: self.now_s)

    def shares(self, took_s, calls=9000):
        asked, nodes, latencies = Counter(), list(took_s), self.latencies
        for turn in range(calls):
            self.now_s += 0.001
            node = nodes[turn % len(nodes)]
            if not (latencies.takes_turn(node, nodes) or latencies.is_due_a_trial(node)):
                node = min(nodes, key=latencies.rank)
            latencies.note(node, took_s[node])
            asked[node] += 1
        return {node: asked[node] / calls for node in nodes}


def test_nodes_in_zones_2_ms_apart_share_the_calls_evenly():
    assert Caller().shares({"a": 0.005, "b": 0.007, "c": 0.009}) == pytest.approx(dict.fromkeys("abc", 1 / 3))


def test_zones_30_ms_away_get_hardly_any():
    assert Caller().shares({"near": 0.033, "b": 0.063, "c": 0.063})["near"] > 0.98


def test_a_slow_node_is_tried_once_a_second_and_taken_back_when_it_has_recovered():
    caller = Caller()
    assert 0 < caller.shares({"a": 0.005, "b": 0.005, "slow": 0.2})["slow"] < 0.002
    assert caller.shares({"a": 0.005, "b": 0.005, "slow": 0.005})["slow"] > 0.2


def test_an_overdue_node_is_passed_over_at_once_and_until_it_answers():
    latencies = Caller().latencies
    latencies.set_overdue("a", True)
    assert not latencies.takes_turn("a", "ab") and not latencies.is_due_a_trial("a")
    latencies.set_overdue("a", False)
    assert latencies.takes_turn("a", "ab")


def test_the_hedge_comes_at_the_99th_percentile_which_a_slow_node_does_not_raise():
    latencies, draw = Caller().latencies, random.Random(1)
    for _ in range(5000):
        latencies.note("a", 0.001)
        latencies.note("slow", 0.3)
    assert latencies.hedge_s("slow") == latencies.hedge_s("a") == LEAST_HEDGE_S
    late = 0
    for _ in range(20_000):
        latencies.note("a", took_s := draw.expovariate(50))
        late += took_s > latencies.hedge_s("a")
    assert 100 < late < 400


def test_second_tries_are_a_tenth_of_the_calls_once_the_savings_are_spent():
    budget, spent = Budget(saved=20), 0
    for _ in range(1000):
        budget.earn()
        spent += budget.spend()
    assert 118 <= spent <= 120
