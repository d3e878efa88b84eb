import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.parametrize(
    ("source", "passes"),
    [
        ("def test(): pytest.skip('needs Chromium')", False),
        ("@pytest.mark.skip\ndef test(): pass", False),
        ("pytest.importorskip('absent')", False),
        ("def test(): pytest.skip(may_not('mount'))", True),
        ("@pytest.mark.xfail(strict=True)\ndef test(): assert False", True),
    ],
    ids=["in a test", "by a mark", "in a module", "for a right", "expected failure"],
)
def test_only_a_right_that_the_kernel_withholds_excuses_a_skip(tmp_path, source, passes):
    (tmp_path / "test_first.py").write_text("def test(): pass")
    (tmp_path / "test_it.py").write_text(f"import pytest\nfrom tests.skips import may_not\n{source}")
    command = [sys.executable, "-m", "pytest", "--disable-plugin-autoload", "-p", "tests.skips", tmp_path]
    ran = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True, check=False)
    assert (ran.returncode == 0, "--forbid-skips" in ran.stdout) == (passes, not passes)
