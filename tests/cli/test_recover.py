"""`efface cluster recover` waits for the new control store."""

from types import SimpleNamespace

import pytest

from efface.cli import recover
from efface.cluster.recovery import MAKING, WAITING


@pytest.mark.parametrize("notice", [MAKING, WAITING])
def test_the_former_voters_still_serving_is_no_success(monkeypatch, notice):
    def view(voter: str, *problems: str) -> SimpleNamespace:
        return SimpleNamespace(nodes=[SimpleNamespace(name=voter, control=True)], problems=problems)

    monkeypatch.setattr(recover.time, "sleep", lambda _: None)
    views = iter([view("n1", f"n2: {notice}"), view("n2")])
    client = SimpleNamespace(cluster=lambda: next(views), settings=dict)
    assert recover._await_voters(client, 1, lambda _: None) == ["n2"]
