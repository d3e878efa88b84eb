"""Where a search goes, for each state of its tenant and of the gate."""

from types import SimpleNamespace

import pytest

from efface.gate.gate import Verdict
from efface.server.local_shards import LAG_POLLS
from efface.server.search_routes import Route, route


@pytest.mark.parametrize(
    ("gate", "passing", "search", "expected"),
    [
        (Verdict.OPEN, False, {}, Route.LOCAL),
        (Verdict.OPEN, False, {"awaited": 5, "polls": LAG_POLLS}, Route.LOCAL),
        (Verdict.OPEN, True, {}, Route.SCATTER),
        (Verdict.OPEN, False, {"is_pinned_elsewhere": True}, Route.SCATTER),
        (Verdict.OPEN, True, {"awaited": 6, "is_pinned_elsewhere": True}, Route.WAIT),
        (Verdict.LAGGING, False, {"polls": LAG_POLLS - 1}, Route.WAIT),
        (Verdict.LAGGING, False, {"polls": LAG_POLLS}, Route.SCATTER),
        (Verdict.LAGGING, False, {"is_pinned_elsewhere": True}, Route.SCATTER),
        (Verdict.CLOSED, False, {}, Route.SCATTER),
        (Verdict.CLOSED, False, {"awaited": 6, "polls": LAG_POLLS}, Route.WAIT),
    ],
)
def test_the_route(gate, passing, search, expected):
    assert route(SimpleNamespace(moved_at=5, passing=passing), gate, **search) is expected
