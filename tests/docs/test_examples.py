"""The example with a real model. It needs the `minilm` extra, and downloads the model once."""

import subprocess
import sys
from pathlib import Path

import pytest


def test_semantic_search_finds_by_meaning_and_forgets():
    pytest.importorskip("onnxruntime", reason="the `minilm` extra is not installed")
    script = Path(__file__).parents[2] / "examples/semantic_search.py"
    printed = subprocess.run([sys.executable, script], stdout=subprocess.PIPE, text=True, check=True).stdout
    before, after = printed.split("erased ada@example.com")
    assert "bank statement' -> T-1001" in before
    assert "'broken goods' -> T-1004" in before
    assert "Charged twice" not in after
    assert "Invoice missing" in after
    assert "valid: erasure" in after
