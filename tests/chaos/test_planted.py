"""A fault run that passes means something only if it can fail. `python -m tests.chaos.planted` tries every bug."""

from unittest import mock

import pytest

from tests.chaos import planted


def test_a_status_that_goes_back_is_caught_on_real_nodes(tmp_path, monkeypatch):
    monkeypatch.setenv("TMPDIR", str(tmp_path))  # a run that fails keeps its folder
    assert planted.caught("a status that goes back", "40")


@pytest.mark.parametrize("bug", planted.HUNTS)
def test_the_product_still_has_what_a_bug_replaces(bug):
    try:
        planted.PLANTS[bug]()
    finally:
        mock.patch.stopall()
