"""Each model passes with its rules, and fails as it should with each planted mistake."""

import subprocess
import sys
from pathlib import Path

import pytest

MODELS = sorted(path for path in (Path(__file__).parents[1] / "models").glob("*.py") if path.stem != "explorer")


@pytest.mark.parametrize("model", MODELS, ids=lambda path: path.stem)
def test_every_state_of_the_model_is_as_expected(model):
    run = subprocess.run([sys.executable, model], capture_output=True, text=True)
    assert run.returncode == 0, run.stdout + run.stderr
    assert "passed: " in run.stdout
    assert "caught: " in run.stdout
