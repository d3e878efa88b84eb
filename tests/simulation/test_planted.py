"""A simulation that passes means something only if it can fail."""

import pytest

from efface.base.net.rpc import Call
from tests.simulation.faults import STEPS, Faults
from tests.simulation.planted import BUGS
from tests.simulation.schedule import simulate

MOST_SCHEDULES = 60


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(name, monkeypatch):
    bug = BUGS[name]
    monkeypatch.setattr(Faults, "only", bug.faults)
    failures = (simulate(seed, plant=bug.plant).failure or "" for seed in range(MOST_SCHEDULES))
    assert any(failure.partition(":")[0] in bug.checks for failure in failures)


def test_faults_are_aimed_at_calls_that_exist():
    def names_under(kind):
        return {kind.__name__}.union(*map(names_under, kind.__subclasses__()))

    assert names_under(Call).issuperset(STEPS)
