"""Random schedules of faults. EFFACE_SCHEDULES sets how many, and EFFACE_FIRST_SEED where they begin.

`./dev soak` runs 2,048 of them. When a seed fails there, keep its story as a test of its own: any change to the
schedules gives each seed another story.
"""

import os
import subprocess
import sys
from pathlib import Path

import pytest

CORES = len(os.sched_getaffinity(0))
SCHEDULES = int(os.environ.get("EFFACE_SCHEDULES", min(max(32, 8 * CORES), 256)))
FIRST_SEED = int(os.environ.get("EFFACE_FIRST_SEED", 0))


def run(*arguments: object, **variables: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [sys.executable, "-m", "tests.simulation", *map(str, arguments)],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"OPENBLAS_NUM_THREADS": "1"} | variables,
        capture_output=True,
        text=True,
    )


@pytest.mark.timeout(600 + 20 * SCHEDULES // CORES)  # against a hang: the promises are judged in simulated time
def test_every_schedule_keeps_the_promises():
    ran = run(FIRST_SEED, SCHEDULES)
    assert ran.returncode == 0, f"to replay a failure:\n{ran.stdout}{ran.stderr}"
    counts = {name: int(count) for name, _, count in (word.partition("=") for word in ran.stdout.split()) if count}
    least = {
        "faults": 5,
        "stored": 40,
        "completed": 8,
        "search": 30,
        "cached": 1,
        "prepared": 3,
        "complete_jobs": 2,
        "unavailable": 10,
    }
    assert {name: counts.get(name, 0) for name, each in least.items() if counts.get(name, 0) < each * SCHEDULES} == {}


@pytest.mark.parametrize("seed", [1, 5, 22])
def test_a_seed_tells_the_same_story_in_any_process(seed):
    first, second = (run(seed, PYTHONHASHSEED=hashing).stdout for hashing in "12")
    assert "SETTLED" in first
    assert first.splitlines() == second.splitlines()
