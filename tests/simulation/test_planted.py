"""A simulation that passes means something only if it can fail."""

import pytest

from tests.simulation.planted import BUGS
from tests.simulation.schedule import simulate

MOST_SCHEDULES = 60


@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(name):
    bug = BUGS[name]
    failures = (simulate(seed, plant=bug.plant).failure or "" for seed in range(MOST_SCHEDULES))
    assert any(failure.partition(":")[0] in bug.checks for failure in failures)
