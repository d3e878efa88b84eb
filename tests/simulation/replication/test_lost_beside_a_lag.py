"""Schedules whose one fault is the loss of a node while another replica of its shard lags."""

import dataclasses

import pytest

from tests.simulation.faults import Faults
from tests.simulation.schedule import shape_of, simulate


@pytest.mark.parametrize(("seed", "nodes"), [*enumerate([3, 3, 3, 5, 5, 7])])
def test_the_promises_hold_with_no_operator(seed, nodes, monkeypatch):
    monkeypatch.setattr(Faults, "only", ("leave_while_another_lags",))
    outcome = simulate(seed, shape=dataclasses.replace(shape_of(seed), nodes=nodes, encrypt=True, evict_after_s=5.0))
    assert outcome.failure is None
    assert outcome.counts["lost_beside_a_lag"] == 1
