"""A bug of ours is a 500 wherever it is met, and a fault of a machine never is."""

import asyncio
import errno
from functools import partial

import pytest

from efface.api import schemas as s
from efface.base.errors import Internal, Unavailable
from efface.engine.index.reader import IndexReader
from efface.engine.slice import Slice
from efface.engine.storage.segment_store import SegmentStore
from efface.engine.view import View
from efface.shard.jobs.leasing import Leasing
from tests.simulation.clients import Clients
from tests.simulation.schedule import simulate
from tests.simulation.world import Shape

RECORDS = s.WriteRecords([s.Record("r", ["ada"], [s.Chunk("hello")])])
REQUESTS = {
    "a primary": ([(Slice, "admit")], ("write_records", "t", RECORDS)),
    "every replica": ([(SegmentStore, "get")], ("get_record", "t", None, "r")),
    "a suggestion": ([(View, "suggest")], ("suggest", "t", s.Suggest("h"))),
    "a preview": ([(View, "tagged")], ("preview", "t", s.Preview([s.Target(subject="ada@example.com")]))),
    "another node's search": (
        [(IndexReader, "search_plain"), (IndexReader, "searching"), (IndexReader, "gathering")],
        ("search", "t", s.Search(text="hello")),
    ),
}


@pytest.mark.parametrize("error", [KeyError("ada"), OSError(errno.EIO, "ada"), MemoryError()])
@pytest.mark.parametrize("where", REQUESTS)
def test_a_failure_in_another_process_keeps_its_kind(where, error):
    def fail(*_):
        raise error

    async def script(clients: Clients) -> None:
        world, (broken, request) = clients.world, REQUESTS[where]
        await world.ask("write_records", "t", RECORDS)
        await asyncio.sleep(1)
        [outsider, *_] = (name for name in world.machines if name not in world.etcd.state.shards[0].holders)
        world.expects_bugs = isinstance(error, KeyError)
        for owner, method in broken:
            setattr(owner, method, fail)
        with pytest.raises(Unavailable) as caught:
            await world.ask(*request, node=outsider)
        assert isinstance(caught.value, Internal) == isinstance(error, KeyError)
        assert "ada" not in str(caught.value)

    assert simulate(1, script, Shape(nodes=4, shards=1, builtin_workers=False)).failure is None


@pytest.mark.parametrize("broken", [1, 2])
def test_a_bug_in_leasing_is_a_500_unless_other_shards_have_jobs(broken):
    async def script(clients: Clients) -> None:
        world, lease = clients.world, Leasing.lease
        for tenant in "tu":
            await world.ask("write_records", tenant, RECORDS)
        world.expects_bugs = True
        Leasing.lease = lambda own, *rest: {}["ada"] if own._primary.replica.number < broken else lease(own, *rest)
        ask = partial(world.ask, "lease_jobs", request=s.Lease(["embed"]), node="n1")
        if broken == 1:
            assert len((await ask()).jobs) == 1
        for _ in range(3):
            with pytest.raises(Internal):
                await ask()

    assert simulate(1, script, Shape(shards=2, builtin_workers=False)).failure is None


def test_a_bug_ends_a_simulation_that_does_not_expect_one():
    async def script(clients: Clients) -> None:
        Slice.admit = lambda *_: {}["missing"]
        await clients.world.ask("write_records", "t", RECORDS)

    assert "KeyError" in simulate(1, script, Shape(shards=1)).failure
