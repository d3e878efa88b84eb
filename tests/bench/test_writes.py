"""A sampled write that is not found in time is reported as what it is."""

from types import SimpleNamespace

import pytest

from efface.api import schemas as s
from efface.base.errors import Unavailable
from efface.bench import writes
from efface.bench.results import Evidence, Fault

RECORD = s.Record("r", ["ada"], [s.Chunk("text", [1.0])])
REPLIES = {
    "found": s.Hits([s.Hit("chunk", 1.0, "text", "r", 0)], partial=False, cached=False),
    "missed": s.Hits([], partial=False, cached=False),
    "partial": s.Hits([], partial=True, cached=False),
}


@pytest.mark.parametrize(
    ("first", "until_s", "then", "is_stored", "fault"),
    [
        ("no answer", 40, "found", True, None),
        ("no answer", 100, "found", True, Fault.LATE),
        ("partial", 100, "found", True, Fault.LATE),
        ("partial", 100, "missed", False, Fault.SAMPLE_LOST),
        ("missed", 100, "found", True, Fault.UNSEARCHABLE),
        ("partial", 100, "no answer", True, Fault.UNANSWERED),
    ],
)
async def test_a_late_write_is_told_from_a_lost_one(monkeypatch, first, until_s, then, is_stored, fault):
    async def sleep(duration_s):
        waits_s.append(duration_s)

    async def search(*_, **__):
        await sleep(1)
        if reply := REPLIES.get(first if sum(waits_s) < until_s else then):
            return reply
        raise Unavailable("no node could answer")

    async def get_record(*_):
        return RECORD if is_stored else None

    waits_s, evidence = [], Evidence()
    monkeypatch.setattr(writes, "time", SimpleNamespace(monotonic=lambda: sum(waits_s)))
    monkeypatch.setattr(writes, "asyncio", SimpleNamespace(sleep=sleep))
    await writes.time_until_searchable(SimpleNamespace(search=search, get_record=get_record), 0, RECORD, evidence)
    assert evidence.faults == ({fault: 1} if fault else {})
